/// The mechanism of voting: blocks, votes and views within one epoch. It has no timer and no duration. What to
/// propose, what to fetch and when to leave a view are decided outside it.
package meridian.replica.consensus;
