// The three result lists.

/** @import { Highlight, Hit, Page } from "./api.js" */
import { ApiError } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { formatDateTime } from "./format.js";

/** @typedef {"keyword" | "vector" | "hybrid"} Mode */

/** @type {Mode[]} */
export const MODES = ["keyword", "vector", "hybrid"];
export const SNIPPET_LENGTH = 150;

/**
 * @param {Mode} mode
 * @param {Page | ApiError | string} outcome a page, an error or a hint
 * @param {number} [elapsedMs]
 */
export function showOutcome(mode, outcome, elapsedMs) {
  const body = getElement(`#${mode}-lane .lane-body`, HTMLElement);
  getElement(`#${mode}-lane output`, HTMLOutputElement).value =
    elapsedMs === undefined ? "" : `${elapsedMs.toFixed(0)} ms`;
  if (typeof outcome === "string") {
    body.replaceChildren(createElement("p", "notice", outcome));
  } else if (outcome instanceof ApiError) {
    body.replaceChildren(
      createElement("p", "notice error", createElement("code", "", outcome.code), " ", outcome.message),
    );
  } else if (outcome.hits.length === 0) {
    body.replaceChildren(createElement("p", "notice", "No hits at this snapshot."));
  } else {
    body.replaceChildren(createElement("ol", "hits", ...outcome.hits.map((hit, index) => renderHit(hit, index, mode))));
  }
}

/**
 * @param {Hit} hit
 * @param {number} index
 * @param {Mode} mode
 */
function renderHit(hit, index, mode) {
  const heading = createElement(
    "span",
    "hit-heading",
    createElement("span", "rank", `${index + 1}`),
    createElement("bdi", "hit-id", hit.id),
    ...(mode === "hybrid" ? [renderLaneRank(hit, "keyword"), renderLaneRank(hit, "vector")] : []),
    createElement("span", "score", hit.score.toFixed(mode === "hybrid" ? 4 : 3)),
  );
  const snippet = createElement("span", "snippet", ...renderSnippet(hit));
  snippet.dir = "auto";
  const details = createElement("details", "", createElement("summary", "", heading, snippet));
  // A document can have a megabyte of text, so it is laid out only on request.
  details.addEventListener("toggle", () => details.append(...renderDocument(hit)), { once: true });

  const item = createElement("li", "hit", details);
  item.dataset.id = hit.id;
  item.addEventListener("pointerenter", () => markDocument(hit.id));
  item.addEventListener("focusin", () => markDocument(hit.id));
  item.addEventListener("pointerleave", () => markDocument(undefined));
  return item;
}

/**
 * @param {Hit} hit
 * @param {"keyword" | "vector"} lane
 */
function renderLaneRank(hit, lane) {
  const rank = hit[lane]?.rank;
  const label = `${lane === "keyword" ? "K" : "V"} ${rank ?? "–"}`;
  const badge = createElement("span", `badge ${rank ? lane : "absent"}`, label);
  badge.title = rank ? `Rank ${rank} in the ${lane} lane` : `Not ranked by the ${lane} lane`;
  return badge;
}

/** @param {Hit} hit */
function renderSnippet(hit) {
  const highlights = hit.highlights ?? [];
  const snippets =
    highlights.length > 0
      ? highlights.map((highlight) => [...renderFieldName(highlight.field), ...renderHighlight(highlight)])
      : listTexts(hit).map(([field, text]) => [...renderFieldName(field), text.slice(0, 4 * SNIPPET_LENGTH)]);
  return snippets.flatMap((parts, index) => (index === 0 ? parts : [createElement("br", ""), ...parts]));
}

/**
 * Returns plain text as one field with an empty name.
 * @param {Hit} hit
 */
function listTexts(hit) {
  return Object.entries(hit.texts ?? { "": hit.text ?? "" });
}

/** @param {string | undefined} field */
function renderFieldName(field) {
  return field ? [createElement("bdi", "field-name", field), " "] : [];
}

/**
 * Offsets count code points from the start of the text or field.
 * @param {Highlight} highlight
 */
function renderHighlight({ text, start, matches }) {
  const codePoints = [...text];
  /** @type {(Node | string)[]} */
  const parts = start > 0 ? ["… "] : [];
  let offset = 0;
  for (const match of matches) {
    const matchOffset = Math.max(offset, match.start - start);
    parts.push(codePoints.slice(offset, matchOffset).join(""));
    offset = match.end - start;
    parts.push(createElement("mark", "", codePoints.slice(matchOffset, offset).join("")));
  }
  return [...parts, codePoints.slice(offset).join("")];
}

/** @param {Hit} hit */
function renderDocument(hit) {
  const fields = Object.entries(hit.attributes).flatMap(([name, value]) => [
    createElement("dt", "", name),
    typeof value === "string" ? createElement("dd", "string", value) : createElement("dd", "", JSON.stringify(value)),
  ]);
  const texts = listTexts(hit).map(([field, text]) =>
    createElement("p", "document-text", ...renderFieldName(field), text),
  );
  [...texts, ...fields].forEach((element) => (element.dir = "auto"));
  return [
    ...texts,
    createElement("dl", "attributes", ...fields),
    createElement("p", "commit", `Committed ${formatDateTime(hit.commit_ts)}`),
  ];
}

/**
 * Marks one document in every list.
 * @param {string | undefined} id
 */
function markDocument(id) {
  for (const item of /** @type {NodeListOf<HTMLElement>} */ (document.querySelectorAll(".hit"))) {
    item.classList.toggle("linked", item.dataset.id === id);
  }
}
