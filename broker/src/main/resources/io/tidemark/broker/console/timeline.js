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

/** @type {{latestTs: number, horizonTs: number | undefined, resumedTs: number, createdTs: number, pins: Pin[]}} */
const bounds = { latestTs: 0, horizonTs: undefined, resumedTs: 0, createdTs: 0, pins: [] };
/** @type {number | undefined} undefined for the latest snapshot */
let selectedTs;
/** @type {number | undefined} */
let answeredTs;
/** When `bounds.latestTs` was received. */
let observedMs = 0;

export function startTimeline() {
  slider.addEventListener("input", () => {
    const oldestTs = getOldestTs();
    const fraction = slider.valueAsNumber / STEP_COUNT;
    selectSnapshot(fraction === 1 ? undefined : Math.round(oldestTs + fraction * (getLatestTs() - oldestTs)));
  });
  latestButton.addEventListener("click", () => selectSnapshot(undefined));
  // The results also age while no poll succeeds.
  setInterval(renderTimeline, RENDER_INTERVAL_MS);
}

export function getSelectedTs() {
  return selectedTs;
}

/** Extrapolates, because a key that may not read the status gets timestamps only with its searches. */
export function getLatestTs() {
  return bounds.latestTs && bounds.latestTs + 1000 * (performance.now() - observedMs);
}

/** @param {number | undefined} timestamp */
export function selectSnapshot(timestamp) {
  selectedTs = timestamp;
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

function getOldestTs() {
  const horizonTs = bounds.horizonTs ?? getLatestTs() - DEFAULT_RETENTION_MICROS;
  const marginMicros = Math.min(HORIZON_MARGIN_MICROS, (getLatestTs() - horizonTs) / 2);
  const retainedTs = Math.min(horizonTs + marginMicros, ...bounds.pins.map((pin) => pin.snapshot_ts));
  // The timestamps just below resumedTs were skipped, and name no snapshot.
  return Math.max(retainedTs, bounds.resumedTs, bounds.createdTs);
}

function renderTimeline() {
  const oldestTs = getOldestTs();
  const latestTs = getLatestTs();
  const shownTs = selectedTs ?? (answeredTs && latestTs - answeredTs > MAX_LATEST_AGE_MICROS ? answeredTs : undefined);
  const spanMicros = latestTs - oldestTs;
  const getFraction = (/** @type {number} */ timestamp) =>
    Math.min(1, Math.max(0, (timestamp - oldestTs) / spanMicros));
  slider.disabled = oldestTs === 0 || spanMicros <= 0;
  latestButton.disabled = shownTs === undefined;
  const age = shownTs === undefined ? "Latest" : `${formatDuration((latestTs - shownTs) / 1000)} ago`;
  getElement("#snapshot-age", HTMLElement).textContent = age;
  slider.ariaValueText = age;
  if (slider.disabled) {
    return;
  }
  const fraction = shownTs === undefined ? 1 : getFraction(shownTs);
  slider.valueAsNumber = Math.round(fraction * STEP_COUNT);
  getElement("#oldest-time", HTMLElement).textContent =
    `${formatTime(oldestTs)} (${formatDuration(spanMicros / 1000)} ago)`;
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
