// Numbers and times as text. The API's timestamps are microseconds.

const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });

/** @param {number} count */
export function formatCount(count) {
  return COMPACT_FORMAT.format(count);
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  const seconds = Math.floor(milliseconds / 1000);
  if (seconds < 1) {
    return `${Math.max(0, Math.floor(milliseconds))} ms`;
  }
  if (seconds < 60) {
    return `${(milliseconds / 1000).toFixed(1)} s`;
  }
  const minutes = Math.floor(seconds / 60);
  return minutes < 60 ? `${minutes} min ${seconds % 60} s` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** @param {number} timestamp */
export function formatTime(timestamp) {
  return new Date(timestamp / 1000).toLocaleTimeString("en-GB");
}

/** @param {number} timestamp */
export function formatDateTime(timestamp) {
  return new Date(timestamp / 1000).toLocaleString("sv");
}
