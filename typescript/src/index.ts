export {
  Gateway,
  type GatewayOptions,
  type Hold,
  type ProvenReceipt,
  type Told,
  type Uncertified,
} from "./gateway/client.js";
export type { FeedEntry, FeedPage, Report } from "./gateway/feed.js";
export { type FeedPosition, GatewayError, Restarted } from "./gateway/http.js";
export type { PaymentStatus, Return } from "./gateway/iso.js";
export { isLimit, type Limits } from "./gateway/limits.js";
export type { InboxMessage, Messages, Offer, OfferOutcome, QueuePage, Sent } from "./gateway/messages.js";
export type { OutcomePage, PaymentFilters, PaymentRow } from "./gateway/record.js";
export type { Transfer } from "./gateway/transfer.js";
export { type Genesis, parseGenesis } from "./ledger/genesis.js";
export type { Balance } from "./proof/balance.js";
export { type EarlyCertificate, verifyEarlyCertificate } from "./proof/early.js";
export type { Misbehaviour } from "./proof/misbehaviour.js";
export type { Receipt } from "./proof/receipt.js";
export { Verifier, verify } from "./proof/verify.js";
export { Unproven } from "./wire/unproven.js";
