// The three result lists.

/** @import { Highlight, Hit, Page } from "./api.js" */
import { ApiError } from "./api.js";
import { appendChunks, createElement, getElement } from "./dom.js";
import { formatDateTime } from "./format.js";

/** @typedef {"keyword" | "vector" | "hybrid"} Mode */
/** @typedef {{name?: string, text: string, highlight: Highlight | undefined}} TextField */

/** @type {Mode[]} */
export const MODES = ["keyword", "vector", "hybrid"];
export const SNIPPET_LENGTH = 150;
/** In code points. */
const TEXT_CHUNK_LENGTH = 5000;
const ATTRIBUTE_PREVIEW_LENGTH = 300;
const ATTRIBUTES_PER_CHUNK = 64;

/** The hit that each list item shows. @type {WeakMap<Element, Hit>} */
const hitsByItem = new WeakMap();

/**
 * @param {Mode} mode
 * @param {Page | ApiError | string} outcome a page, an error or a hint
 * @param {number} [elapsedMs]
 * @param {string} [collapseField] the page's `collapse`
 */
export function showOutcome(mode, outcome, elapsedMs, collapseField) {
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
    showHits(body, outcome.hits, mode, collapseField);
  }
}

/**
 * Updates the list in place, so that a retry keeps each hit's open state, scroll position and focus.
 * @param {HTMLElement} body
 * @param {Hit[]} hits
 * @param {Mode} mode
 * @param {string | undefined} collapseField
 */
function showHits(body, hits, mode, collapseField) {
  const list = body.querySelector("ol") ?? createElement("ol", "hits");
  if (!list.isConnected) {
    body.replaceChildren(list);
  }
  const previousItems = [...list.querySelectorAll("li")];
  const items = hits.map((hit, index) => {
    const item = previousItems.find(({ dataset }) => dataset.id === hit.id) ?? createHitItem(hit.id);
    item
      .querySelector("summary")
      ?.replaceChildren(...renderSummary(hit, index, mode), ...renderCollapseValue(hit, collapseField));
    if (hitsByItem.get(item)?.commit_ts !== hit.commit_ts) {
      item.querySelector(".document")?.remove();
    }
    hitsByItem.set(item, hit);
    showDocumentIfOpen(item);
    return item;
  });
  previousItems.filter((item) => !items.includes(item)).forEach((item) => item.remove());
  items.forEach((item, index) => {
    if (list.children[index] !== item) {
      list.insertBefore(item, list.children[index] ?? null);
    }
  });
}

/** @param {string} id */
function createHitItem(id) {
  const details = createElement("details", "", createElement("summary", ""));
  const item = createElement("li", "hit", details);
  item.dataset.id = id;
  details.addEventListener("toggle", () => showDocumentIfOpen(item));
  item.addEventListener("pointerenter", () => markDocument(id));
  item.addEventListener("focusin", () => markDocument(id));
  item.addEventListener("pointerleave", () => markDocument(undefined));
  return item;
}

/** @param {HTMLElement} item */
function showDocumentIfOpen(item) {
  const hit = hitsByItem.get(item);
  if (hit && !item.querySelector(".document")) {
    item.querySelector("details[open]")?.append(renderDocument(hit));
  }
}

/**
 * @param {Hit} hit
 * @param {number} index
 * @param {Mode} mode
 */
function renderSummary(hit, index, mode) {
  const heading = createElement(
    "span",
    "hit-heading",
    createElement("span", "rank", `${index + 1}`),
    createElement("bdi", "hit-id", hit.id),
    ...(mode === "hybrid" ? [renderLaneRank(hit, "keyword"), renderLaneRank(hit, "vector")] : []),
    createElement("span", "score", hit.score.toFixed(mode === "hybrid" ? 4 : 3)),
  );
  return [heading, ...listTextFields(hit).map(renderSnippet)];
}

/**
 * Names the value for which `hit` is the best. A hit without one stands alone, and gets no badge.
 * @param {Hit} hit
 * @param {string | undefined} field
 */
function renderCollapseValue({ attributes }, field) {
  if (field === undefined || !Object.hasOwn(attributes, field) || [attributes[field]].flat().length === 0) {
    return [];
  }
  const value = createElement("bdi", "", JSON.stringify(attributes[field]).slice(0, ATTRIBUTE_PREVIEW_LENGTH));
  return [createElement("span", "badge collapse-value", "Best of ", createElement("bdi", "", field), " ", value)];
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

/**
 * Returns plain text as one field without a name.
 * @param {Hit} hit
 * @returns {TextField[]}
 */
function listTextFields({ text = "", texts, highlights = [] }) {
  if (!texts) {
    return [{ text, highlight: highlights[0] }];
  }
  return Object.entries(texts).map(([name, text]) => ({
    name,
    text,
    highlight: highlights.find(({ field }) => field === name),
  }));
}

/** @param {TextField} field */
function renderSnippet({ name, text, highlight }) {
  const parts = highlight
    ? [highlight.start > 0 ? "… " : "", ...markMatches([...highlight.text], highlight.start, highlight.matches)]
    : [text.slice(0, 4 * SNIPPET_LENGTH)];
  const snippet = createElement("span", "snippet", ...renderFieldName(name), ...parts);
  snippet.classList.toggle("unmatched", name !== undefined && !highlight);
  snippet.dir = "auto";
  return snippet;
}

/** @param {string | undefined} name */
function renderFieldName(name) {
  return name ? [createElement("bdi", "field-name", name), " "] : [];
}

/**
 * @param {string[]} codePoints a part of a text
 * @param {number} start the part's offset in the text; like those of `matches`, it counts code points
 * @param {Highlight["matches"]} matches
 */
function markMatches(codePoints, start, matches) {
  /** @type {(Node | string)[]} */
  const parts = [];
  let offset = 0;
  for (const match of matches.filter((match) => match.end > start && match.start < start + codePoints.length)) {
    const matchOffset = Math.max(offset, match.start - start);
    parts.push(codePoints.slice(offset, matchOffset).join(""));
    offset = match.end - start;
    parts.push(createElement("mark", "", codePoints.slice(matchOffset, offset).join("")));
  }
  return [...parts, codePoints.slice(offset).join("")];
}

/** @param {Hit} hit */
function renderDocument(hit) {
  const texts = listTextFields(hit).map(({ name, text, highlight }) => {
    const paragraph = createElement("p", "document-text", ...renderFieldName(name));
    appendText(paragraph, text, TEXT_CHUNK_LENGTH, highlight?.matches ?? []);
    return paragraph;
  });
  const attributes = createElement("dl", "attributes");
  const remainingEntries = Object.entries(hit.attributes);
  appendChunks(attributes, () => ({
    nodes: remainingEntries.splice(0, ATTRIBUTES_PER_CHUNK).flatMap(renderAttribute),
    hasMore: remainingEntries.length > 0,
  }));
  const commit = createElement("p", "commit", `Committed ${formatDateTime(hit.commit_ts)}`);
  return createElement("div", "document", ...texts, attributes, commit);
}

/** @param {[string, unknown]} entry */
function renderAttribute([name, value]) {
  const isString = typeof value === "string";
  const definition = createElement("dd", isString ? "string" : "");
  appendText(definition, isString ? value : JSON.stringify(value), ATTRIBUTE_PREVIEW_LENGTH, []);
  return [Object.assign(createElement("dt", "", name), { dir: "auto" }), definition];
}

/**
 * In a document's text, each chunk after the first is a block, so that appending it does not lay out the earlier ones
 * again. In an attribute it is inline, because a block would add a line break to a copied value.
 * @param {HTMLElement} parent
 * @param {string} text
 * @param {number} firstChunkLength in code points
 * @param {Highlight["matches"]} matches
 */
function appendText(parent, text, firstChunkLength, matches) {
  let remainingText = text;
  let start = 0;
  parent.dir = "auto";
  appendChunks(parent, () => {
    const length = start === 0 ? firstChunkLength : TEXT_CHUNK_LENGTH;
    // A code point has at most two UTF-16 code units.
    const codePoints = [...remainingText.slice(0, 2 * length)].slice(0, length);
    const chunk = createElement("span", start === 0 ? "" : "chunk", ...markMatches(codePoints, start, matches));
    start += codePoints.length;
    remainingText = remainingText.slice(codePoints.join("").length);
    return { nodes: [chunk], hasMore: remainingText !== "" };
  });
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
