/// How a node or gateway process starts: its arguments, settings, log, native libraries and heap.
package meridian.server.process;
