// Shows a node's /v1/overview.
import { announce, byId, element, number, showTable } from "./dom.js";
import { plot } from "./plot.js";

const REFRESH_MS = 1000;
const TIMEOUT_MS = 3000;
const LATE_MS = 2000;
const SLOW = { disk: "slow disk", network: "slow network", late: "signs late" };

const duration = (ms) => (ms < 1000 ? `${number(ms)} ms` : `${number(ms / 1000)} s`);

let token = "";

function fetchFromNode(path) {
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  return fetch(path, { headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
}

function showStatus(status) {
  byId("source").textContent = `as seen by ${status.name} of ${status.bank} · ledger ${status.ledger.slice(0, 16)}`;
  const stall = status.stalled;
  if (!stall && status.alarms.length) announce("late", "Certificates are flowing, but something needs attention.");
  else if (!stall && status.slow.length) announce("late", "Certificates are flowing, but something is slow.");
  else if (!stall) announce("good", "Certificates are flowing.");
  else announce("bad", `No progress: ${stall.detail}.${stall.call.length ? ` Call ${stall.call.join(", ")}.` : ""}`);
  byId("alarms").replaceChildren(
    ...status.alarms.map((alarm) => element("li", "bad", alarm.detail)),
    ...status.slow.map((slow) => element("li", "late", slow.detail)),
  );
  byId("height").textContent = number(status.height);
  byId("age").textContent = `${duration(status.certificate_age_ms)} ago`;
  byId("epoch").textContent = number(status.epoch);
}

function showStages(stages) {
  const total = Object.values(stages).reduce((sum, ms) => sum + ms, 0);
  const items = Object.entries(stages).map(([stage, ms]) => {
    const share = Object.assign(element("meter", ""), { max: total, value: ms });
    return element("li", "", stage, element("b", "", ms.toFixed(1)), share);
  });
  byId("stages").replaceChildren(...(items.length ? items : [element("li", "empty", "No transfers lately")]));
}

function condition(node) {
  if (node.role === "convicted") return ["bad", "convicted"];
  if (node.silent) return ["bad", "no answer"];
  if (node.slow) return ["late", SLOW[node.slow.cause]];
  if (node.lag_ms === null) return ["late", "asking…"];
  return node.lag_ms >= LATE_MS ? ["late", `${duration(node.lag_ms)} behind`] : ["good", `lag ${duration(node.lag_ms)}`];
}

function showNodes(id, nodes) {
  const cards = nodes.map((node) => {
    const [tone, text] = condition(node);
    return element("li", tone, element("b", "", node.name), element("small", "", node.bank), element("span", "", text));
  });
  byId(id).replaceChildren(...(cards.length ? cards : [element("li", "empty", "None")]));
}

function swapCells(swap) {
  const change = swap.left.length ? `${swap.left.join(", ")} → ${swap.joined.join(", ")}` : "new voting key";
  const time = new Date(swap.time_ms).toISOString().slice(0, 19).replace("T", " ");
  return [number(swap.epoch), number(swap.first_height), time, change];
}

function proofCells(proof) {
  const button = Object.assign(element("button", "", "Download"), { title: proof.description });
  button.addEventListener("click", async () => {
    const answer = await fetchFromNode(`v1/evidence/${encodeURIComponent(proof.file)}`);
    if (!answer.ok) return;
    const href = URL.createObjectURL(await answer.blob());
    Object.assign(document.createElement("a"), { href, download: proof.file }).click();
    URL.revokeObjectURL(href);
  });
  return [proof.culprit, proof.bank, proof.offence.replaceAll("_", " "), button];
}

function show({ status, nodes, samples, swaps, proofs }) {
  showStatus(status);
  const members = nodes.filter((node) => status.committee.includes(node.name));
  const others = nodes.filter((node) => !members.includes(node));
  const withSpeed = (node) => ({ ...node, slow: status.slow.find((slow) => slow.member === node.name) });
  showStages(status.stages_ms);
  showNodes("committee", members.map(withSpeed));
  showNodes("standbys", others.filter((node) => node.role !== "watcher"));
  showNodes("watchers", others.filter((node) => node.role === "watcher"));
  byId("margin").textContent = `${members.filter((node) => !node.silent).length} of ${members.length}`;
  byId("rate").textContent = number(samples.at(-1)?.per_second ?? 0);
  plot(byId("rate-plot"), samples, ["per_second"]);
  plot(byId("latency-plot"), samples, ["mean_latency_ms", "max_latency_ms"]);
  showTable("swaps", swaps, swapCells);
  showTable("proofs", proofs, proofCells);
  byId("live").hidden = false;
}

async function refresh() {
  let fresh = false;
  try {
    const answer = await fetchFromNode("v1/overview");
    byId("login").hidden = answer.status !== 401;
    const body = await answer.json();
    if (answer.ok) show(body);
    else announce("late", answer.status === 401 ? "This node needs its token." : body.message);
    fresh = answer.ok;
  } catch {
    announce("late", "This node does not answer. What is shown is out of date.");
  }
  byId("live").classList.toggle("stale", !fresh);
  setTimeout(refresh, REFRESH_MS);
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  token = byId("token").value.trim();
});
refresh();
