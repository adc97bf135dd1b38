/// The object stores that a node or a gateway can be given: a folder, or a bucket of an S3-compatible server.
package meridian.server.objects;
