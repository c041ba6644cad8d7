// The search form. It runs each query in the three modes at one snapshot.

/** @import { Collection } from "./api.js" */
/** @import { Mode } from "./results.js" */
import { ApiError, captureError, getCollection, listCollections, parseJson, searchCollection } from "./api.js";
import { getElement } from "./dom.js";
import { MODES, SNIPPET_LENGTH, showOutcome } from "./results.js";
import { getSelectedTs, showAnsweredTs, timelineEvents, updateTimeline } from "./timeline.js";

const TYPING_DELAY_MS = 120;
const SEARCH_TIMEOUT_MS = 5000;

const form = getElement("#search-form", HTMLFormElement);
const results = getElement("#results", HTMLElement);
const collectionInput = getInput("collection");

/** @type {Collection[]} */
let collections = [];
let searchController = new AbortController();
let typingTimer = 0;

export function startSearchForm() {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    scheduleSearch(0);
  });
  form.addEventListener("input", () => scheduleSearch(TYPING_DELAY_MS));
  timelineEvents.addEventListener("change", () => scheduleSearch(TYPING_DELAY_MS));
  collectionInput.addEventListener("focus", () => {
    // A browser suggests only the names that contain the field's value, so the current name becomes the placeholder.
    collectionInput.placeholder = getCollectionName();
    collectionInput.value = "";
    void refreshCollections();
  });
  collectionInput.addEventListener("blur", () => (collectionInput.value = getCollectionName()));
}

/** Discards what an earlier API key could see, and searches the first collection of the current one. */
export async function resetSearch() {
  searchController.abort();
  showEverywhere("");
  await refreshCollections();
  if (!findCollection(getCollectionName())) {
    collectionInput.placeholder = "";
    collectionInput.value = collections[0]?.name ?? "";
  }
  scheduleSearch(0);
}

function getCollectionName() {
  return collectionInput.value.trim() || collectionInput.placeholder;
}

async function refreshCollections() {
  const outcome = await captureError(listCollections());
  collections = outcome instanceof ApiError ? [] : outcome;
  getElement("#collection-names", HTMLDataListElement).replaceChildren(
    ...collections.map(({ name }) => new Option(name)),
  );
}

/** @param {string} name */
function findCollection(name) {
  return collections.find((collection) => collection.name === name);
}

/** @param {number} delayMs */
function scheduleSearch(delayMs) {
  searchController.abort();
  searchController = new AbortController();
  const { signal } = searchController;
  results.ariaBusy = "true";
  clearTimeout(typingTimer);
  typingTimer = window.setTimeout(async () => {
    const error = await captureError(runSearch(signal));
    if (!signal.aborted) {
      if (error) {
        showEverywhere(error);
      }
      results.ariaBusy = "false";
    }
  }, delayMs);
}

/** @param {AbortSignal} signal */
async function runSearch(signal) {
  const name = getCollectionName();
  if (!name) {
    return showEverywhere(collections.length > 0 ? "Choose a collection." : "There is no collection to search.");
  }
  const collection = findCollection(name) ?? (await getCollection(name));
  if (signal.aborted) {
    return;
  }
  updateTimeline({ createdTs: collection.created_ts });
  getElement("#vector-row", HTMLElement).hidden = !collection.vector_dimensions;
  getInput("vector").placeholder = `A JSON array of ${collection.vector_dimensions} numbers`;
  if (!getInput("query").value.trim() && !(collection.vector_dimensions && getInput("vector").value)) {
    return showEverywhere("Type a query.");
  }

  // The first mode that succeeds fixes the snapshot, so one lane still answers while the other is down.
  let snapshotTs = getSelectedTs();
  const outcomes = [];
  for (const mode of /** @type {Mode[]} */ (["hybrid", "keyword", "vector"])) {
    const request = { ...createRequest(mode, collection), snapshot_ts: snapshotTs };
    const startMs = performance.now();
    const outcome = await captureError(searchCollection(name, request, signal));
    if (signal.aborted) {
      return;
    }
    snapshotTs ??= outcome instanceof ApiError ? undefined : outcome.snapshot_ts;
    outcomes.push({ mode, outcome, elapsedMs: performance.now() - startMs });
  }
  outcomes.forEach(({ mode, outcome, elapsedMs }) => showOutcome(mode, outcome, elapsedMs));
  showUnknownFields(
    outcomes.flatMap(({ outcome }) => (outcome instanceof ApiError ? [] : (outcome.unknown_fields ?? []))),
  );
  showAnsweredTs(snapshotTs);
}

/** @param {string[]} fields */
function showUnknownFields(fields) {
  const notice = getElement("#unknown-fields", HTMLElement);
  const names = [...new Set(fields)].map((field) => JSON.stringify(field));
  notice.hidden = names.length === 0;
  notice.textContent = `No document at this snapshot has the attribute ${names.join(" or ")}.`;
}

/**
 * @param {Mode} mode
 * @param {Collection} collection
 */
function createRequest(mode, collection) {
  return {
    mode,
    query: getInput("query").value,
    filter: readJsonInput("filter"),
    vector: collection.vector_dimensions ? readJsonInput("vector") : undefined,
    exact: getInput("exact").checked,
    highlight: { snippet_count: 1, snippet_length: SNIPPET_LENGTH },
    timeout_ms: SEARCH_TIMEOUT_MS,
    ...(mode !== "vector" && {
      match: getInput("match-all").checked ? "all" : "any",
      phrases: getInput("phrases").checked,
      prefix: getInput("prefix").checked,
    }),
  };
}

/** @param {string} id */
function readJsonInput(id) {
  const text = getInput(id).value.trim();
  try {
    return text ? parseJson(text) : undefined;
  } catch {
    throw new ApiError("invalid_request", `The ${id} is not valid JSON.`);
  }
}

/** @param {ApiError | string} outcome */
function showEverywhere(outcome) {
  MODES.forEach((mode) => showOutcome(mode, outcome));
  showUnknownFields([]);
  showAnsweredTs(undefined);
}

/** @param {string} id */
function getInput(id) {
  return getElement(`#${id}`, HTMLInputElement);
}
