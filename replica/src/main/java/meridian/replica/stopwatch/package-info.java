/// Times a member's stages and its fellows' signatures, for whoever is on call. No decision reads it.
package meridian.replica.stopwatch;
