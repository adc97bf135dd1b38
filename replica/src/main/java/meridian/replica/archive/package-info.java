/// Old blocks: sealing them into segments, keeping those on disk or in an object store, and reading them back.
package meridian.replica.archive;
