/// How a node or gateway process starts: its arguments, settings, log and share of a crowded host.
package meridian.server.process;
