/// The stages of a transfer, and the time spent in them. They are only shown, and no decision rests on them.
package meridian.protocol.stage;
