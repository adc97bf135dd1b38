/// A closed business day, read from the bank's proven feed: statements and net positions. Unlike the rest of the SDK,
/// these calls block. The gateway keeps totals and an index, without which they take as long as the day is large.
package meridian.client.day;
