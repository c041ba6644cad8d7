// The search form. It runs each query in the three modes at one snapshot.

/** @import { Collection } from "./api.js" */
/** @import { Mode } from "./results.js" */
import {
  ApiError,
  MAX_LISTED_COLLECTION_COUNT,
  captureError,
  getApiKey,
  getCollection,
  listCollections,
  searchCollection,
} from "./api.js";
import { createElement, getElement } from "./dom.js";
import { MODES, SNIPPET_LENGTH, showOutcome } from "./results.js";
import { resolveSelectedTs, showAnsweredTs, timelineEvents, updateTimeline } from "./timeline.js";

const TYPING_DELAY_MS = 120;
const SEARCH_TIMEOUT_MS = 5000;
/** The hits of the previous query stay for this long, so that typing does not flicker. */
const OLD_RESULT_LIFETIME_MS = 500;
const FORM_ITEM = "tidemark.form";
const UNCHECKED_FIELDS_ITEM = "tidemark.uncheckedFields";
const NO_COLLECTION_HINT = "There is no collection to search.";
/** The inputs that name a collection or its contents. */
const COLLECTION_INPUT_IDS = ["collection", "filter", "collapse", "vector"];
const KEYWORD_OPTIONS = { "match-all": "All words", phrases: "Quoted phrases", prefix: "Prefix", typos: "Typos" };

const form = getElement("#search-form", HTMLFormElement);
const results = getElement("#results", HTMLElement);
const searchFields = getElement("#search-fields", HTMLElement);
const collectionInput = getInput("collection");

/** @type {Collection[]} */
let collections = [];
let searchController = new AbortController();
let typingTimer = 0;
/** The choices under an earlier key, which are neither stored nor shown. @type {ReturnType<typeof readUncheckedFields>} */
let pendingUncheckedFields = [];
/** Whether the lists show a state that can end without any input. */
let needsRetry = false;

export function startSearchForm() {
  for (const [id, state] of JSON.parse(sessionStorage.getItem(FORM_ITEM) ?? "[]")) {
    Object.assign(getInput(id), state);
  }
  window.addEventListener("pagehide", () => {
    collectionInput.value = getCollectionName();
    const states = [...form.querySelectorAll("input")]
      .filter(({ id }) => id)
      .map(({ id, value, checked }) => [id, { value, checked }]);
    sessionStorage.setItem(FORM_ITEM, JSON.stringify(states));
  });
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
    void captureError(refreshCollections());
  });
  collectionInput.addEventListener("blur", () => (collectionInput.value = getCollectionName()));
}

/**
 * Removes what an API key could see from the page and the storage, and the inputs that can name it. Keeps the query.
 * @param {string} hint
 */
export function clearSearch(hint) {
  searchController.abort();
  clearTimeout(typingTimer);
  needsRetry = false;
  showCollections([]);
  hideCollection();
  collectionInput.placeholder = "";
  COLLECTION_INPUT_IDS.forEach((id) => (getInput(id).value = ""));
  sessionStorage.removeItem(FORM_ITEM);
  sessionStorage.removeItem(UNCHECKED_FIELDS_ITEM);
  pendingUncheckedFields = [];
  showEverywhere(hint);
  results.ariaBusy = "false";
}

/** Clears the search after a change of the key, and restores the user's choices for the collections that it lists. */
export async function resetSearch() {
  const key = getApiKey();
  const name = getCollectionName();
  collectionInput.value = name;
  const values = COLLECTION_INPUT_IDS.map((id) => ({ id, value: getInput(id).value }));
  const uncheckedFields = [...readUncheckedFields(), ...pendingUncheckedFields];
  clearSearch("");
  pendingUncheckedFields = key ? uncheckedFields : [];
  if (!key) {
    form.reset();
  }
  results.ariaBusy = "true";
  await captureError(refreshCollections());
  if (key === getApiKey()) {
    collections.forEach((collection) => restoreUncheckedFields(collection.name));
    if (findCollection(name)) {
      values.forEach(({ id, value }) => (getInput(id).value = value));
    }
    scheduleSearch(0);
  }
}

/** Searches the collection of the restored form, or else the first one. */
export async function startSearch() {
  showEverywhere("");
  const error = await captureError(refreshCollections());
  if (!error && collections.length < MAX_LISTED_COLLECTION_COUNT && !findCollection(getCollectionName())) {
    collectionInput.placeholder = "";
    collectionInput.value = "";
  }
  scheduleSearch(0);
}

/** Repeats a search that found no collection, or failed for a reason that can pass. */
export function retrySearch() {
  if (needsRetry) {
    needsRetry = false;
    void showSearch(searchController.signal, new Set());
  }
}

function formatImportCommand() {
  const credentials = getApiKey() ? " --ca-file credentials/ca.pem --api-key-file credentials/admin.key" : "";
  return (
    `echo '{"id": "t-1", "text": "Refund for a late order"}' |\n` +
    `  bin/tidemark import --url '${location.origin}'${credentials} --collection tickets -`
  );
}

function getCollectionName() {
  return collectionInput.value.trim() || collectionInput.placeholder;
}

async function refreshCollections() {
  const key = getApiKey();
  const outcome = await captureError(listCollections());
  if (key === getApiKey()) {
    showCollections(outcome instanceof ApiError ? [] : outcome);
  }
  if (outcome instanceof ApiError) {
    throw outcome;
  }
}

/** @param {Collection[]} listedCollections */
function showCollections(listedCollections) {
  collections = listedCollections;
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
  needsRetry = false;
  const outdatedModes = new Set(MODES);
  clearTimeout(typingTimer);
  typingTimer = window.setTimeout(() => showSearch(signal, outdatedModes), delayMs);
  setTimeout(
    () => signal.aborted || outdatedModes.forEach((mode) => showOutcome(mode, "Searching…")),
    delayMs + OLD_RESULT_LIFETIME_MS,
  );
}

/**
 * @param {AbortSignal} signal
 * @param {Set<Mode>} outdatedModes loses each mode whose list is drawn
 */
async function showSearch(signal, outdatedModes) {
  const outcome = await captureError(runSearch(signal, outdatedModes));
  if (!signal.aborted) {
    if (outcome instanceof ApiError || typeof outcome === "string") {
      showEverywhere(outcome);
    }
    outdatedModes.clear();
    needsRetry =
      !getCollectionName() ||
      [outcome]
        .flat()
        .some((error) => error instanceof ApiError && (error.isRetryable || error.code === "collection_not_found"));
    results.ariaBusy = "false";
  }
}

/**
 * Draws each list as its answer arrives, and returns the outcomes, or else a hint for all lists.
 * @param {AbortSignal} signal
 * @param {Set<Mode>} outdatedModes
 */
async function runSearch(signal, outdatedModes) {
  if (!getCollectionName()) {
    await refreshCollections();
    collectionInput.value ||= collections[0]?.name ?? "";
  }
  const name = getCollectionName();
  if (!name) {
    return NO_COLLECTION_HINT;
  }
  const collection = await describeCollection(name);
  if (signal.aborted) {
    return [];
  }
  getElement("#empty-cluster", HTMLElement).hidden = true;
  const firstReadableTs = Math.max(collection.created_ts, collection.published_ts ?? 0);
  updateTimeline({ createdTs: firstReadableTs, latestTs: collection.snapshot_ts });
  const selectedTs = resolveSelectedTs();
  restoreUncheckedFields(name);
  showTextFields(collection);
  getElement("#vector-row", HTMLElement).hidden = !collection.vector_dimensions;
  getInput("vector").placeholder = `A JSON array of ${collection.vector_dimensions} numbers`;
  const ignored = Object.entries(KEYWORD_OPTIONS).flatMap(([id, label]) => (getInput(id).checked ? [label] : []));
  getElement("#ignored-options", HTMLElement).textContent = ignored.length > 0 ? `Ignores: ${ignored.join(", ")}` : "";
  if (selectedTs !== undefined && selectedTs < firstReadableTs) {
    return selectedTs < collection.identity_ts
      ? "This collection did not exist at this snapshot."
      : "This collection was reindexed after this snapshot. Select a later one.";
  }
  if (!getInput("query").value.trim() && !(collection.vector_dimensions && getInput("vector").value)) {
    return "Type a query.";
  }

  if (listSearchFields()?.length === 0) {
    return "Select a field to search.";
  }

  let snapshotTs = selectedTs ?? collection.snapshot_ts;
  /** @type {string[]} */
  const unknownFields = [];
  /** @type {Record<string, string>} */
  let corrections = {};
  const collapseField = readCollapseField();
  const searchMode = async (/** @type {Mode} */ mode) => {
    const startMs = performance.now();
    const outcome = await captureError(searchCollection(name, formatRequest(mode, collection, snapshotTs), signal));
    if (!signal.aborted) {
      if (!(outcome instanceof ApiError)) {
        snapshotTs = outcome.snapshot_ts;
        unknownFields.push(...(outcome.unknown_fields ?? []));
        corrections = outcome.corrections ?? corrections;
      }
      // Lists of two snapshots are never shown together.
      outdatedModes.forEach((outdated) => showOutcome(outdated, "Searching…"));
      outdatedModes.clear();
      showOutcome(mode, outcome, performance.now() - startMs, collapseField);
      showCorrections(corrections);
      showUnknownFields(unknownFields);
      showAnsweredTs(snapshotTs);
    }
    return outcome;
  };
  const searches = [];
  for (const mode of /** @type {Mode[]} */ (["vector", "keyword", "hybrid"])) {
    if (mode === "vector" && listSearchFields() && !collection.vector_dimensions) {
      outdatedModes.delete(mode);
      showOutcome(mode, "The built-in embedding covers all fields, so this search does not use it.");
      continue;
    }
    // Without a snapshot, the first mode that succeeds fixes it.
    searches.push(snapshotTs === undefined ? await searchMode(mode) : searchMode(mode));
  }
  return Promise.all(searches);
}

/**
 * @param {string} name
 * @returns {Promise<Collection & {snapshot_ts?: number}>} without a snapshot while the keyword lane is down
 */
async function describeCollection(name) {
  const outcome = await captureError(getCollection(name));
  if (outcome instanceof ApiError && outcome.isRetryable && outcome.code !== "unreachable") {
    await refreshCollections();
    return findCollection(name) ?? Promise.reject(outcome);
  }
  return outcome instanceof ApiError ? Promise.reject(outcome) : outcome;
}

/** @returns {{collection: string, field: string}[]} by name, so that they outlast a reindex or a replacement */
function readUncheckedFields() {
  return JSON.parse(sessionStorage.getItem(UNCHECKED_FIELDS_ITEM) ?? "[]");
}

/** @param {string} name of a collection that the current key has proved to cover */
function restoreUncheckedFields(name) {
  const restored = pendingUncheckedFields.filter(({ collection }) => collection === name);
  if (restored.length > 0) {
    pendingUncheckedFields = pendingUncheckedFields.filter(({ collection }) => collection !== name);
    writeUncheckedFields([...readUncheckedFields(), ...restored]);
  }
}

/** @param {ReturnType<typeof readUncheckedFields>} entries */
function writeUncheckedFields(entries) {
  sessionStorage.setItem(UNCHECKED_FIELDS_ITEM, JSON.stringify(entries));
}

/**
 * @param {string} collection
 * @param {string} field
 */
function createFieldCheckbox(collection, field) {
  const listOtherEntries = () =>
    readUncheckedFields().filter((entry) => entry.collection !== collection || entry.field !== field);
  const checked = !readUncheckedFields().some((entry) => entry.collection === collection && entry.field === field);
  const checkbox = Object.assign(createElement("input", ""), { type: "checkbox", value: field, checked });
  checkbox.addEventListener("input", () =>
    writeUncheckedFields([...listOtherEntries(), ...(checkbox.checked ? [] : [{ collection, field }])]),
  );
  return checkbox;
}

/**
 * Shows a checkbox for each text field, unless it already shows those of this collection.
 * @param {Collection} collection
 */
function showTextFields({ name, text_fields }) {
  const collectionKey = JSON.stringify([name, text_fields]);
  if (searchFields.dataset.collection !== collectionKey) {
    searchFields.dataset.collection = collectionKey;
    searchFields.hidden = !text_fields;
    searchFields.replaceChildren(
      ...Object.entries(text_fields ?? {}).map(([field, weight]) =>
        createElement("label", "", createFieldCheckbox(name, field), createElement("bdi", "", field), ` ×${weight}`),
      ),
    );
  }
}

/** Removes the last collection's settings from the form and the timeline. */
function hideCollection() {
  delete searchFields.dataset.collection;
  searchFields.hidden = true;
  searchFields.replaceChildren();
  getElement("#vector-row", HTMLElement).hidden = true;
  getInput("vector").placeholder = "";
  updateTimeline({ createdTs: undefined });
}

/** Returns undefined if every field is selected. */
function listSearchFields() {
  const checkboxes = [...searchFields.querySelectorAll("input")];
  const names = checkboxes.filter(({ checked }) => checked).map(({ value }) => value);
  return names.length === checkboxes.length ? undefined : names;
}

function readCollapseField() {
  return getInput("collapse").value.trim() || undefined;
}

/** @param {Record<string, string>} corrections */
function showCorrections(corrections) {
  const notice = getElement("#corrections", HTMLElement);
  const parts = Object.entries(corrections).flatMap(([word, replacement], index) => [
    index === 0 ? "Searched for " : ", and for ",
    createElement("strong", "", createElement("bdi", "", replacement)),
    " in place of ",
    createElement("bdi", "", word),
  ]);
  notice.hidden = parts.length === 0;
  notice.replaceChildren(...parts, ".");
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
 * @param {number | undefined} snapshotTs
 */
function formatRequest(mode, collection, snapshotTs) {
  const fields = JSON.stringify({
    mode,
    snapshot_ts: snapshotTs,
    query: getInput("query").value,
    search_fields: listSearchFields(),
    collapse: readCollapseField(),
    exact: getInput("exact").checked,
    highlight: { snippet_count: 1, snippet_length: SNIPPET_LENGTH },
    timeout_ms: SEARCH_TIMEOUT_MS,
    ...(mode !== "vector" && {
      match: getInput("match-all").checked ? "all" : "any",
      phrases: getInput("phrases").checked,
      prefix: getInput("prefix").checked,
      typos: getInput("typos").checked,
    }),
  });
  const vector = collection.vector_dimensions ? readJsonInput("vector") : "null";
  return `{"filter":${readJsonInput("filter")},"vector":${vector},${fields.slice(1)}`;
}

/**
 * Returns one JSON value as it was typed, because parsing it would drop repeated keys and round integers.
 * @param {string} id
 */
function readJsonInput(id) {
  const text = getInput(id).value.trim() || "null";
  try {
    JSON.parse(text);
  } catch (error) {
    throw new ApiError("invalid_request", `The ${id} is not valid JSON. ${error}`, false);
  }
  return text;
}

/** @param {ApiError | string} outcome */
function showEverywhere(outcome) {
  MODES.forEach((mode) => showOutcome(mode, outcome));
  getElement("#empty-cluster", HTMLElement).hidden = outcome !== NO_COLLECTION_HINT;
  const command = getElement("#import-command", HTMLElement);
  // An assignment would drop the user's selection of the command at each retry.
  if (command.textContent !== formatImportCommand()) {
    command.textContent = formatImportCommand();
  }
  getElement("#credentials-notice", HTMLElement).hidden = !getApiKey();
  const isInaccessible = outcome instanceof ApiError && ["collection_not_found", "forbidden"].includes(outcome.code);
  if (outcome === NO_COLLECTION_HINT || isInaccessible) {
    hideCollection();
  }
  showCorrections({});
  showUnknownFields([]);
  showAnsweredTs(undefined);
}

/** @param {string} id */
function getInput(id) {
  return getElement(`#${id}`, HTMLInputElement);
}
