/// The dated register that says which bank answers for an ISO 20022 agent, and the cut-over from which it holds.
package meridian.protocol.agent;
