/// What a gateway keeps on disk for its bank's messages, and the reader of the feed that fills it.
package meridian.gateway.store;
