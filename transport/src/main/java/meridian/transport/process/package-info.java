/// What a server and a program that embeds the SDK both need: key files, durable files, the lock on the data folder,
/// and how to refuse to start or to go on.
package meridian.transport.process;
