/// The paying side of ISO 20022 messages. [meridian.gateway.payer.PaymentMachine] has the rules, and the rest carries
/// them out on shards: see `journal/payer.md`.
package meridian.gateway.payer;
