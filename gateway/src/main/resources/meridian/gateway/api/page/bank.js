// Shows one bank's gateway. Each part asks for itself, so one that is slow or fails holds up no other.
import { ask, money, spelled, useToken, why, words } from "./calls.js";
import { announce, byId, element, number, showTable } from "./dom.js";
import { search, statusOf } from "./search.js";

const REFRESH_MS = 3000;
const UNPOLLED_S = 30;
const LATELY_S = 60;
const FAILURES = 5;
const QUEUED = 50;

const added = new Set();
const asking = new Set();
let isAdmitted = false;

function ago(seconds) {
  if (seconds < 120) return `${number(seconds)} s ago`;
  return seconds < 7200 ? `${number(seconds / 60)} min ago` : `${number(seconds / 3600)} h ago`;
}

/** The banks with which payments have lately been rejected, and none has been paid. */
function failing(messages) {
  const lately = messages.filter((each) => each.age_s < LATELY_S && each.code !== "AB08");
  return [...Map.groupBy(lately, (each) => `${each.direction === "sent" ? "to" : "from"} ${each.counterparty ?? "other banks"}`)]
    .filter(([, all]) => all.every((each) => each.status !== "ACSC"))
    .filter(([, all]) => all.reduce((sum, each) => sum + (each.status === "RJCT" ? each.count : 0), 0) >= FAILURES)
    .map(([which]) => `Payments ${which} are being rejected, and none has been paid in the last minute.`);
}

function showOverview({ status, currency, inbox_unpolled_s: unpolled, messages }) {
  byId("title").textContent = `${status.bank} on Meridian`;
  byId("source").textContent = `this gateway is ${status.state} · height ${number(status.height)} · amounts in ${currency}`;
  byId("polled").textContent = unpolled === null ? "never" : unpolled < 1 ? "now" : ago(unpolled);
  const troubles = failing(messages);
  if (unpolled > UNPOLLED_S && !status.signed_off) troubles.push("Your system does not poll this gateway's inbox.");
  if (!status.can_pay) announce("bad", `This gateway cannot pay: ${words(status.problem)}.`);
  else if (status.signed_off) announce("late", `${status.bank} is signed off, so instant offers to it are rejected.`);
  else if (troubles.length) announce("late", "This gateway can pay, but something needs attention.");
  else announce("good", "This gateway can pay.");
  byId("alarms").replaceChildren(...troubles.map((text) => element("li", "bad", text)));
  const failures = messages.filter((each) => each.status !== "ACSC").sort((one, other) => one.age_s - other.age_s);
  showTable("failures", failures, (each) => [
    each.counterparty ?? "other banks",
    each.direction,
    statusOf(each),
    words(each.reason),
    number(each.count),
    ago(each.age_s),
  ]);
}

const minorUnits = (amount) => BigInt(amount.replace(".", ""));

async function showBalances(listed) {
  const wanted = [...listed, ...[...added].filter((name) => !listed.some(({ account }) => account === name)).map((account) => ({ account }))];
  const read = (each) =>
    ask(`accounts/${encodeURIComponent(each.account)}`).then(
      ({ state, balance, held, available }) => ({ ...each, state, balance, held, available }),
      (failure) => ({ ...each, state: why(failure) }),
    );
  showTable("balances", await Promise.all(wanted.map(read)), (each) => {
    const isLow = each.floor && each.available && minorUnits(each.available) < minorUnits(each.floor);
    return [
      each.state === "open" ? each.account : element("span", "bad", `${each.account}: ${each.state}`),
      money(each.balance),
      money(each.held),
      element("span", isLow ? "bad" : "", money(each.available)),
      money(each.floor),
    ];
  });
}

async function showFlows() {
  const positions = await ask("positions");
  for (const figure of ["paid", "received", "net"]) byId(figure).textContent = money(positions[figure]);
  byId("day").textContent = `business day ${positions.day}${positions.date ? `, ${positions.date}` : ""}`;
  showTable("flows", positions.pairs, (pair) => [pair.counterparty, ...[pair.paid, pair.received, pair.net].map(money)]);
}

async function showQueue() {
  const { depth, held, payments } = await ask("queue", { limit: QUEUED });
  byId("queued").textContent = number(depth);
  const part = payments.length < depth ? `the first ${number(payments.length)}` : "";
  byId("queue-note").textContent = held ? "held after a restart ceremony, until you release it" : part;
  showTable("queue", payments, (row) => [row.to, money(row.amount), spelled(row.end_to_end_id), words(row.reason)]);
}

async function showLimits() {
  showTable("limits", (await ask("limits")).tokens, (token) => [
    token.name,
    token.accounts?.join(" ") ?? "all",
    ...[token.max_amount, token.max_per_day, token.used].map(money),
  ]);
}

/** `figures` are those that the part fills, which must not stay as if they were current. */
async function refreshPart(table, show, figures = []) {
  if (asking.has(table)) return;
  asking.add(table);
  try {
    await show();
  } catch (failure) {
    showTable(table, [], undefined, `Not known: ${why(failure)}`);
    for (const figure of figures) byId(figure).textContent = "?";
  } finally {
    asking.delete(table);
  }
}

async function refresh() {
  try {
    const overview = await ask("overview");
    showOverview(overview);
    if (!isAdmitted) search();
    isAdmitted = true;
    byId("login").hidden = true;
    byId("live").hidden = false;
    byId("live").classList.remove("stale");
    refreshPart("balances", () => showBalances(overview.accounts));
    refreshPart("flows", showFlows, ["paid", "received", "net"]);
    refreshPart("queue", showQueue, ["queued"]);
    refreshPart("limits", showLimits);
  } catch (failure) {
    const isDenied = failure.status === 401 || failure.status === 403;
    // A token that has been revoked takes all that it has shown with it.
    if (isDenied && isAdmitted) location.reload();
    else if (isDenied) announce("bad", failure.status === 401 ? "The gateway does not know this token." : failure.message);
    else announce("late", `Out of date: ${why(failure)}.`);
    byId("live").classList.add("stale");
  }
}

async function keepRefreshing() {
  if (isAdmitted && !document.hidden) await refresh();
  setTimeout(keepRefreshing, REFRESH_MS);
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = byId("token").value.trim();
  byId("token").value = "";
  if (/[^ -~]/.test(token)) return announce("bad", "That has a character that no token has, which may be invisible.");
  useToken(token);
  refresh();
});
byId("accounts-form").addEventListener("submit", (event) => {
  event.preventDefault();
  added.add(byId("account").value.trim());
  byId("account").value = "";
  refresh();
});
keepRefreshing();
