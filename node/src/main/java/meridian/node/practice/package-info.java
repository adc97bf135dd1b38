/// A throwaway ledger in memory, on which a standby runs a member's code before any bank waits for it. It has keys of
/// its own, and touches no file or socket.
package meridian.node.practice;
