// What the pages share. Text from a process only ever becomes text nodes, never markup.
export const byId = (id) => document.getElementById(id);
export const number = (value) => Math.round(value).toLocaleString("en");

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

export function announce(tone, text) {
  byId("banner").className = `banner ${tone}`;
  if (byId("banner").textContent !== text) byId("banner").textContent = text;
}

/** Redraws only on a change, so that a refresh never takes a button from under the pointer. */
export function showTable(id, items, cellsOf, otherwise = "None") {
  const body = byId(id);
  const content = JSON.stringify([items, otherwise]);
  if (body.dataset.content === content) return;
  body.dataset.content = content;
  const heads = [...body.parentElement.querySelectorAll("th")];
  const cell = (child, at) => element("td", heads[at].className, child);
  const rows = items.map((item) => element("tr", "", ...cellsOf(item).map(cell)));
  const none = Object.assign(element("td", "empty", otherwise), { colSpan: heads.length });
  body.replaceChildren(...(rows.length ? rows : [element("tr", "", none)]));
}
