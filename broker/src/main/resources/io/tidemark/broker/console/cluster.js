// The cluster's summary, partition map and pins.

/** @import { Partition, Pin, Status } from "./api.js" */
import { ApiError, captureError, getStatus, listPins } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";
import { getLatestTs, selectSnapshot, updateTimeline } from "./timeline.js";

const LAGGING_MS = 1000;
/** Past this lag, a search gets `too_stale`. */
const STALE_MS = 2000;
const MAX_DETAILED_PARTITION_COUNT = 24;
const MAX_LISTED_PIN_COUNT = 8;

/** @param {boolean} readsStatus false for a key that is known to be refused; returns its next value */
export async function refreshCluster(readsStatus) {
  const [status, pinOutcome] = await Promise.all([
    readsStatus ? captureError(getStatus()) : undefined,
    captureError(listPins()),
  ]);
  const pins = pinOutcome instanceof ApiError ? [] : pinOutcome.toSorted((a, b) => a.snapshot_ts - b.snapshot_ts);
  const isScoped = status === undefined || (status instanceof ApiError && status.code === "forbidden");
  if (isScoped) {
    showNotice("Limited key", "", "The partition map needs a key that covers all collections.");
    updateTimeline({ horizonTs: undefined, pins });
  } else if (status instanceof ApiError) {
    const needsKey = status.code === "unauthorized";
    showNotice(needsKey ? "Key required" : "No status", needsKey ? "" : "stale", status.message);
  } else {
    renderStatus(status);
    updateTimeline({ latestTs: status.latest_ts, horizonTs: status.gc_horizon_ts, pins });
  }
  renderPins(pins);
  return !isScoped;
}

/**
 * Shows a message in place of the figures, which would be out of date.
 * @param {string} health
 * @param {string} level
 * @param {string} message
 */
function showNotice(health, level, message) {
  const badge = getElement("#health", HTMLElement);
  badge.className = `health ${level}`;
  if (badge.textContent !== health) {
    badge.textContent = health;
  }
  const notice = getElement("#cluster-notice", HTMLElement);
  notice.textContent = message;
  notice.hidden = !message;
  getElement("#summary", HTMLElement).hidden = Boolean(message);
  getElement("#partition-panel", HTMLElement).hidden = Boolean(message);
}

/** @param {Status} status */
function renderStatus(status) {
  const { partitions } = status;
  const nodes = status.nodes.filter((node) => node.alive || !node.draining);
  const maxLagMs = Math.max(...partitions.map(getLagMs));
  const slowCount = partitions.filter((partition) => getLagMs(partition) > LAGGING_MS).length;
  const aliveCount = nodes.filter((node) => node.alive).length;
  if (slowCount > 0) {
    showNotice(`${slowCount} of ${partitions.length} partitions behind`, classifyLag(maxLagMs), "");
  } else if (aliveCount < nodes.length) {
    showNotice(`${nodes.length - aliveCount} of ${nodes.length} nodes down`, "lagging", "");
  } else {
    showNotice(
      status.indexing_paused ? "Indexing paused" : "Healthy",
      status.indexing_paused ? "lagging" : "fresh",
      "",
    );
  }

  const figures = {
    "Worst lag": formatLag(maxLagMs),
    "Delta rows": formatCount(status.delta_row_count),
    Segments: formatCount(status.segment_count),
    "Nodes up": `${aliveCount} / ${nodes.length}`,
    Partitions: `${partitions.length}`,
    Pins: formatCount(status.pin_count),
  };
  updateChildren(
    getElement("#summary", HTMLElement),
    Object.entries(figures).map(([name, value]) =>
      createElement("div", "", createElement("dt", "", name), createElement("dd", "", value)),
    ),
  );

  const map = getElement("#partitions", HTMLElement);
  map.classList.toggle("compact", partitions.length > MAX_DETAILED_PARTITION_COUNT);
  const maxDeltaRowCount = Math.max(1, ...partitions.map((partition) => partition.delta_row_count));
  updateChildren(
    map,
    partitions.map((partition) => renderPartition(partition, maxDeltaRowCount)),
  );
}

/**
 * @param {Partition} partition
 * @param {number} maxDeltaRowCount
 */
function renderPartition(partition, maxDeltaRowCount) {
  const lagMs = getLagMs(partition);
  const delta = createElement("progress", "");
  delta.max = maxDeltaRowCount;
  delta.value = partition.delta_row_count;
  delta.ariaLabel = "Delta rows";
  const tile = createElement(
    "li",
    `partition ${classifyLag(lagMs)}`,
    createElement("strong", "", `${partition.partition}`),
    createElement("span", "lag", formatLag(lagMs)),
    delta,
    createElement("span", "delta", `${formatCount(partition.delta_row_count)} delta`),
    createElement("span", "segments", `${partition.segment_count} seg.`),
  );
  tile.title = [
    `Partition ${partition.partition}`,
    `Lag: ${formatLag(lagMs)}`,
    `Delta rows: ${partition.delta_row_count}`,
    `Segments: ${partition.segment_count}`,
    `Keyword readers: ${partition.keyword_readers.join(", ")}`,
    `Vector readers: ${partition.vector_readers.join(", ")}`,
  ].join("\n");
  return tile;
}

/** @param {Pin[]} pins oldest first */
function renderPins(pins) {
  /** @type {HTMLElement[]} */
  const rows = pins.slice(0, MAX_LISTED_PIN_COUNT).map((pin) => {
    const row = createElement(
      "button",
      "pin",
      createElement("strong", "", formatTime(pin.snapshot_ts)),
      createElement("span", "", `expires ${formatExpiry(pin)}`),
    );
    row.title = `Search at ${pin.pin_id}`;
    row.addEventListener("click", () => selectSnapshot(pin.snapshot_ts));
    return row;
  });
  if (pins.length === 0) {
    rows.push(createElement("p", "notice", "No snapshot is pinned."));
  } else if (pins.length > rows.length) {
    rows.push(createElement("p", "notice", `${pins.length - rows.length} newer pins are not listed.`));
  }
  updateChildren(getElement("#pins", HTMLElement), rows);
}

/** @param {Pin} pin */
function formatExpiry(pin) {
  const minutes = Math.ceil((pin.expires_ts - getLatestTs()) / 60e6);
  return minutes > 0 && minutes <= 120 ? `in ${minutes} min` : `at ${formatTime(pin.expires_ts)}`;
}

/** @param {Partition} partition */
function getLagMs(partition) {
  return partition.lag_ms ?? Infinity;
}

/** @param {number} lagMs */
function formatLag(lagMs) {
  return lagMs === Infinity ? "down" : formatDuration(lagMs);
}

/** @param {number} lagMs */
function classifyLag(lagMs) {
  if (lagMs > STALE_MS) {
    return "stale";
  }
  return lagMs > LAGGING_MS ? "lagging" : "fresh";
}
