// Finds payments in the bank's record. Most of a row's text is from other banks.
import { ask, money, plainAmount, spelled, why, words } from "./calls.js";
import { byId, element, showTable } from "./dom.js";

const PAGE = 20;
const TONES = { ACSC: "good", RJCT: "bad", PDNG: "late" };

let latest = 0;
let next;

export const statusOf = ({ status, code = "" }) => element("span", TONES[status] ?? "", `${status} ${code}`.trim());

const withNote = (main, note) => element("div", "", main, element("small", "", note));

function cellsOf(row) {
  return [
    row.time.slice(0, 19).replace("T", " "),
    withNote(`${row.direction === "sent" ? "to" : "from"} ${row.counterparty ?? "?"}`, row.type ?? ""),
    money(row.amount),
    withNote(statusOf(row), words(row.reason)),
    spelled(row.debtor_account),
    spelled(row.creditor_account),
    withNote(spelled(row.end_to_end_id), row.uetr ?? row.id),
  ];
}

/** An answer that comes after a later search has begun is dropped. */
async function find(filter) {
  const own = ++latest;
  const found = await ask("payments", { ...filter, limit: PAGE }).catch((failure) => ({ payments: [], failure }));
  if (own !== latest) return;
  showTable("found", found.payments, cellsOf, found.failure ? `Not searched: ${why(found.failure)}` : "None");
  byId("found-note").textContent = found.complete === false ? "the record is still being read, so rows may be missing" : "";
  next = found.next_page && { ...filter, page: found.next_page };
  byId("more").hidden = !next;
}

export function search() {
  const fields = [...new FormData(byId("search"))].map(([name, value]) => [name, value.trim()]);
  const filter = Object.fromEntries(fields.filter(([, value]) => value));
  return find(filter.amount ? { ...filter, amount: plainAmount(filter.amount) } : filter);
}

byId("search").addEventListener("submit", (event) => {
  event.preventDefault();
  search();
});
byId("more").addEventListener("click", () => find(next));
