/// Encrypted letters between the gateways of two banks, through nodes that relay them. It knows nothing of what they
/// say.
package meridian.client.post;
