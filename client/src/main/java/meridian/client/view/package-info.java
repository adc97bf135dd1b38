/// The one reader of a bank's feed, which proves each page once and writes it to every view in the bank's store.
package meridian.client.view;
