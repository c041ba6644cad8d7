// Starts the views, polls the cluster, and asks for an API key when the broker does.

import { apiEvents, getApiKey, setApiKey } from "./api.js";
import { clearCluster, refreshCluster } from "./cluster.js";
import { getElement } from "./dom.js";
import { clearSearch, resetSearch, retrySearch, startSearch, startSearchForm } from "./search.js";
import { startTimeline } from "./timeline.js";

const POLL_INTERVAL_MS = 1000;

const dialog = getElement("#key-dialog", HTMLDialogElement);
const keyButton = getElement("#key-button", HTMLButtonElement);
const keyInput = getElement("#key-input", HTMLInputElement);
const keyError = getElement("#key-error", HTMLElement);

/** Polling stops for a key that the broker refused. @type {string | undefined} */
let refusedKey;
/** The key that may not read the status. @type {string | undefined} */
let scopedKey;

/** @param {string} key */
function changeKey(key) {
  setApiKey(key);
  keyInput.value = "";
  keyError.hidden = true;
  refusedKey = undefined;
  dialog.close();
  clearCluster();
  void resetSearch();
  void refreshOnce();
}

async function refreshOnce() {
  const key = getApiKey();
  if (!(await refreshCluster(key !== scopedKey))) {
    scopedKey = key;
  }
}

async function pollCluster() {
  try {
    if (!document.hidden && getApiKey() !== refusedKey) {
      await refreshOnce();
      retrySearch();
    }
  } finally {
    setTimeout(pollCluster, POLL_INTERVAL_MS);
  }
}

apiEvents.addEventListener("unauthorized", () => {
  refusedKey = getApiKey();
  keyError.textContent = "The broker does not know this key, or it was revoked.";
  keyError.hidden = !refusedKey;
  keyButton.hidden = false;
  clearCluster();
  clearSearch("Enter an API key.");
  dialog.showModal();
});
apiEvents.addEventListener("authorized", () => {
  refusedKey = undefined;
  keyError.hidden = true;
});
getElement("#key-form", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  changeKey(keyInput.value.trim());
});
getElement("#forget-button", HTMLButtonElement).addEventListener("click", () => changeKey(""));
keyButton.addEventListener("click", () => dialog.showModal());
keyButton.hidden = !getApiKey();

startTimeline();
startSearchForm();
void startSearch();
void pollCluster();
