/// What became of a hold, read from the bank's proven feed.
package meridian.client.hold;
