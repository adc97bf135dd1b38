/// Messages between banks as a program sees them, and the proof of what became of one. A bank's own program runs the
/// gateway's routes in its process, and the commands call them over HTTP.
package meridian.gateway.sdk;
