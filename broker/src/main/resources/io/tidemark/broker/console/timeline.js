// The slider that selects a snapshot. A selection is a timestamp, so its thumb moves left as time passes.

/** @import { Pin } from "./api.js" */
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatDuration, formatTime } from "./format.js";

/** The default `snapshot_retention`, assumed for a key that may not read the cluster's status. */
const DEFAULT_RETENTION_MICROS = 300e6;
/** The horizon moves on between a poll and a search. */
const HORIZON_MARGIN_MICROS = 10e6;
/** Older results are no longer labelled as the latest. */
const MAX_LATEST_AGE_MICROS = 2e6;
const RENDER_INTERVAL_MS = 1000;
const STEP_COUNT = 1000;
const MAX_MARKER_COUNT = 100;

const slider = getElement("#snapshot-slider", HTMLInputElement);
const latestButton = getElement("#latest-button", HTMLButtonElement);

/** Dispatches `change` when the user selects a snapshot. */
export const timelineEvents = new EventTarget();

/**
 * `horizonTs` is undefined for a key that may not read the status, and `createdTs` while there is no collection.
 * `createdTs` is the collection's first readable timestamp, which a reindex advances.
 * @type {{latestTs: number, horizonTs: number | undefined, resumedTs: number, createdTs: number | undefined,
 *   pins: Pin[]}}
 */
const bounds = { latestTs: 0, horizonTs: undefined, resumedTs: 0, createdTs: undefined, pins: [] };
/** @type {number | undefined} undefined for the latest snapshot */
let selectedTs;
/** Whether the slider set `selectedTs` after the last search, from bounds that may be out of date. */
let isSelectionProvisional = false;
/** @type {number | undefined} */
let answeredTs;
/** When `bounds.latestTs` was received. */
let observedMs = 0;
/** The slider's value before the user's input. */
let renderedStep = STEP_COUNT;

export function startTimeline() {
  slider.addEventListener("input", () => {
    selectSnapshot(readSliderTs());
    isSelectionProvisional = true;
  });
  latestButton.addEventListener("click", () => selectSnapshot(undefined));
  // The results also age while no poll succeeds.
  setInterval(renderTimeline, RENDER_INTERVAL_MS);
}

/** Removes the selection and the bounds that an API key could see. */
export function clearTimeline() {
  selectedTs = undefined;
  updateTimeline({ horizonTs: undefined, resumedTs: 0, createdTs: undefined, pins: [] });
}

/**
 * Limits the selection, which may be extrapolated, to the newest timestamp that the broker has named, and a new
 * position of the slider to the collection's first readable timestamp.
 */
export function resolveSelectedTs() {
  selectedTs &&= Math.min(selectedTs, Math.max(bounds.latestTs, ...bounds.pins.map((pin) => pin.snapshot_ts)));
  if (isSelectionProvisional) {
    isSelectionProvisional = false;
    selectedTs &&= Math.max(selectedTs, bounds.createdTs ?? 0);
  }
  return selectedTs;
}

/** Extrapolates, because a key that may not read the status gets timestamps only with its searches. */
export function getLatestTs() {
  return bounds.latestTs && bounds.latestTs + 1000 * (performance.now() - observedMs);
}

/** @param {number | undefined} timestamp */
export function selectSnapshot(timestamp) {
  selectedTs = timestamp;
  isSelectionProvisional = false;
  renderTimeline();
  timelineEvents.dispatchEvent(new Event("change"));
}

/** @param {Partial<typeof bounds>} changes */
export function updateTimeline(changes) {
  if ((changes.latestTs ?? 0) > bounds.latestTs) {
    observedMs = performance.now();
  }
  Object.assign(bounds, changes, { latestTs: Math.max(bounds.latestTs, changes.latestTs ?? 0) });
  renderTimeline();
}

/** @param {number | undefined} timestamp the snapshot of the results on the page */
export function showAnsweredTs(timestamp) {
  getElement("#snapshot-detail", HTMLElement).textContent = timestamp
    ? `${formatTime(timestamp)} · snapshot_ts ${timestamp}`
    : "";
  answeredTs = timestamp;
  updateTimeline({ latestTs: timestamp });
}

/** Returns undefined for the latest snapshot. */
function readSliderTs() {
  const step = slider.valueAsNumber;
  if (step === STEP_COUNT) {
    return undefined;
  }
  const oldestTs = getOldestTs();
  const stepMicros = (getNewestTs() - oldestTs) / STEP_COUNT;
  const stepTs = oldestTs + step * stepMicros;
  if (step > renderedStep) {
    return Math.floor(stepTs);
  }
  // The scale advances with time, so a lower step, or even oldestTs, can be after currentTs.
  const currentTs = selectedTs ?? answeredTs ?? Infinity;
  return Math.floor(Math.min(stepTs, currentTs, Math.max(oldestTs, currentTs - stepMicros)));
}

/** Returns the slider's right end, which is extrapolated only without a status. */
function getNewestTs() {
  return bounds.horizonTs === undefined ? getLatestTs() : bounds.latestTs;
}

function getOldestTs() {
  const horizonTs = bounds.horizonTs ?? getNewestTs() - DEFAULT_RETENTION_MICROS;
  const marginMicros = Math.min(HORIZON_MARGIN_MICROS, (getNewestTs() - horizonTs) / 2);
  const retainedTs = Math.min(horizonTs + marginMicros, ...bounds.pins.map((pin) => pin.snapshot_ts));
  // The timestamps just below resumedTs were skipped, and name no snapshot.
  return Math.max(retainedTs, bounds.resumedTs, bounds.createdTs ?? 0);
}

function renderFixedNotice() {
  getElement("main", HTMLElement).classList.toggle("fixed-snapshot", selectedTs !== undefined);
  const notice = getElement("#fixed-notice", HTMLElement);
  const message = selectedTs === undefined ? "" : `Fixed at ${formatTime(selectedTs)}. Later writes are not shown.`;
  // A screen reader announces each assignment.
  if (notice.textContent !== message) {
    notice.textContent = message;
  }
}

function renderTimeline() {
  const oldestTs = getOldestTs();
  const latestTs = getLatestTs();
  const shownTs = selectedTs ?? (answeredTs && latestTs - answeredTs > MAX_LATEST_AGE_MICROS ? answeredTs : undefined);
  const spanMicros = getNewestTs() - oldestTs;
  const getFraction = (/** @type {number} */ timestamp) =>
    Math.min(1, Math.max(0, (timestamp - oldestTs) / spanMicros));
  slider.disabled = bounds.createdTs === undefined || spanMicros <= 0;
  if (shownTs === undefined && document.activeElement === latestButton) {
    // A disabled button loses the focus to the page body.
    (slider.disabled ? getElement("#query", HTMLElement) : slider).focus({ preventScroll: true });
  }
  latestButton.disabled = shownTs === undefined;
  const age = shownTs === undefined ? "Latest" : `${formatDuration((latestTs - shownTs) / 1000)} ago`;
  getElement("#snapshot-age", HTMLElement).textContent = age;
  slider.ariaValueText = age;
  renderFixedNotice();
  if (slider.disabled) {
    getElement("#oldest-time", HTMLElement).textContent = "";
    getElement("#pin-markers", HTMLElement).replaceChildren();
    return;
  }
  // Only the latest snapshot has the last step, so End always leaves an earlier one.
  renderedStep =
    shownTs === undefined ? STEP_COUNT : Math.min(STEP_COUNT - 1, Math.round(getFraction(shownTs) * STEP_COUNT));
  slider.valueAsNumber = renderedStep;
  getElement("#oldest-time", HTMLElement).textContent =
    `${formatTime(oldestTs)} (${formatDuration((latestTs - oldestTs) / 1000)} ago)`;
  const markers = bounds.pins
    .filter((pin) => pin.snapshot_ts >= oldestTs)
    .slice(0, MAX_MARKER_COUNT)
    .map((pin) => {
      const marker = createElement("span", "");
      marker.style.left = `${(100 * getFraction(pin.snapshot_ts)).toFixed(1)}%`;
      marker.title = `Pin at ${formatTime(pin.snapshot_ts)}`;
      return marker;
    });
  updateChildren(getElement("#pin-markers", HTMLElement), markers);
}
