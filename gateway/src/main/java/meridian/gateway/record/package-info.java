/// The record of a bank's payments. Its *facts*, which are texts and rejections, lie on the mirror and never change.
/// Its *rows* join them with the feed, and are views that can be made again.
package meridian.gateway.record;
