/// What one bank's gateway says to another's, and the room that this may take.
package meridian.gateway.letter;
