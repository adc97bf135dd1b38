// The gateway's API. The token stays in this module's memory, and leaves it only in a header.
const TIMEOUT_MS = 15_000;

let token = "";

export function useToken(given) {
  token = given;
}

/** Throws an error with the `status` and the gateway's message. */
export async function ask(path, parameters = {}) {
  const query = `${new URLSearchParams(parameters)}`;
  const answer = await fetch(`v1/${path}${query && `?${query}`}`, {
    headers: { Authorization: `Bearer ${token}` },
    cache: "no-store",
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  const body = await answer.json();
  if (!answer.ok) throw Object.assign(new Error(body.message), { status: answer.status });
  return body;
}

export const why = (failure) => (failure.status ? failure.message : "the gateway does not answer");

/** An amount stays text, since it can have more digits than a number. */
export const money = (amount = "") => amount.replace(/\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, ","));

/** Undoes that. It takes commas only before a decimal point, since `1,250` could mean either. */
export const plainAmount = (typed) => (/^\d{1,3}(,\d{3})+\.\d+$/.test(typed) ? typed.replaceAll(",", "") : typed);

/** Spells out the characters that set the direction of text, with which one identifier could read as another. */
export const spelled = (text = "") =>
  text.replace(/\p{Bidi_Control}/gu, (mark) => `[U+${mark.charCodeAt(0).toString(16).toUpperCase().padStart(4, "0")}]`);

export const words = (label = "") => label.replaceAll("_", " ");
