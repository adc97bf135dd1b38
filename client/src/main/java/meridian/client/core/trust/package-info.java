/// What a gateway believes: the nodes that it asks, the certificates and proofs that it checks, and the floor below
/// which no read goes.
package meridian.client.core.trust;
