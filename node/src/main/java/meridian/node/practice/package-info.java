/// A throwaway ledger in memory, on which a starting node runs the code of a view change and of a swap once before any
/// bank waits for it. It has keys of its own, and touches no file or socket.
package meridian.node.practice;
