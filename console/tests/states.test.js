// What the console shows as the cluster changes or fails. A fault that the page sees only in a response is injected there.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { listHitIds, startFixture, submitSearch, waitForResults, waitUntil } from "./fixture.js";

const fixture = await startFixture({ hasCredentials: false, extraOptions: ["--set=snapshot_retention=20s"] });
after(fixture.stop);

/**
 * @param {import("node:test").TestContext} context
 * @param {string} [collection] gets one document, which the page then finds
 * @param {object} [fields] of that document
 */
async function openConsole(context, collection, fields) {
  const page = await fixture.openPage(context);
  page.setDefaultTimeout(60_000);
  if (collection) {
    await fixture.callApi("PUT", `/v1/collections/${collection}`);
    await fixture.writeDocuments(collection, { upserts: [{ id: "a", text: "printer", ...fields }] });
  }
  await page.goto(fixture.url);
  if (collection) {
    await submitSearch(page, collection, "printer");
  }
  return page;
}

/**
 * @param {import("playwright-core").Route} route
 * @param {string} code
 */
function refuseRequest(route, code) {
  const retryable = code === "unavailable";
  return route.fulfill({ status: retryable ? 503 : 403, json: { error: { code, message: "Refused", retryable } } });
}

test("a failure is not shown as emptiness, and a first collection appears", async (context) => {
  const page = await openConsole(context);
  await page.locator("#hybrid-lane").getByText("There is no collection").waitFor();
  await page.route("**/v1/**", (route) => refuseRequest(route, "unavailable"));
  await page.locator("#hybrid-lane").getByText("Refused").waitFor();
  await page.locator("#pins").getByText("Refused").waitFor();

  await fixture.callApi("PUT", "/v1/collections/first");
  await page.unrouteAll();
  await page.locator("#hybrid-lane").getByText("Type a query").waitFor();
  assert.equal(await page.locator("#collection").inputValue(), "first");
});

test("a filter reaches the broker as it was typed", async (context) => {
  const page = await openConsole(context, "filters", { attributes: { status: "closed", p: 2 } });
  await page.getByLabel("Filter").fill('{"field":"status","eq":"open","field":"p","eq":2}');
  await waitForResults(page);
  assert.match(await page.locator("#hybrid-lane").innerText(), /invalid_request.*"field"/);
  await page.getByLabel("Filter").fill('{"field":"p","eq":2}, "limit": 1');
  await waitForResults(page);
  assert.match(await page.locator("#hybrid-lane").innerText(), /not valid JSON.*position 20/);
});

test("the badge and the map name each fault in the status", async (context) => {
  const page = await openConsole(context);
  const healthy = await fixture.callApi("GET", "/v1/status");
  let changes = {};
  await page.route("**/v1/status", (route) => route.fulfill({ json: { ...healthy, ...changes } }));
  const badge = page.locator("#health");

  changes = { disks: [{ node: "log-1", kind: "data", low: true }] };
  await badge.getByText("Low disk space").waitFor();
  assert.match(await page.locator("#problems").innerText(), /log-1/);
  changes = { damaged_objects: [{ key: "a1-p0-1.text", partition: 0, state: "lost" }] };
  await badge.getByText("Data lost").waitFor();
  changes = { controller_memory_low: true };
  await badge.getByText("Writes refused").waitFor();
  changes = { nodes: [{ name: "indexer-0", roles: ["indexer"], alive: false, draining: true }] };
  await page.locator("#problems").getByText("indexer-0").waitFor();
  changes = { nodes: [{ name: "keyword-reader-0", roles: ["keyword-reader"], alive: false, draining: false }] };
  await page.locator("#problems").getByText("keyword-reader-0").waitFor();
  const tile = page.locator(".partition").first();
  assert.match((await tile.getAttribute("title")) ?? "", /keyword-reader-0 \(down\)/);
  assert.doesNotMatch((await tile.getAttribute("class")) ?? "", /fresh/);
});

test("with a limited key, the results age and a dead broker is shown", async (context) => {
  const page = await openConsole(context, "aging");
  await page.route("**/v1/status", (route) => refuseRequest(route, "forbidden"));
  await page.locator("#health").getByText("Limited key").waitFor();
  await submitSearch(page, "aging", "printers");
  await page.locator("#snapshot-age").getByText(/s ago/).waitFor();

  await fixture.writeDocuments("aging", { deletes: ["a"] });
  await page.getByRole("button", { name: "Go to latest" }).click();
  await page.locator("#keyword-lane").getByText("No hits").waitFor();
  await page.route("**/v1/**", (route) => route.abort());
  await page.locator("#cluster-notice").getByText("does not respond").waitFor();
});

test("while the broker is silent, the results age and the badge says so", async (context) => {
  const page = await openConsole(context, "outage");
  const age = page.locator("#snapshot-age");
  await page.route("**/v1/**", () => {});
  await page.locator("#cluster-notice").getByText("has not responded").waitFor();
  await age.filter({ hasNotText: await age.innerText() }).waitFor();
});

test("polling resumes once a refused key works again", async (context) => {
  const page = await openConsole(context, "refused");
  await page.route("**/v1/**", (route) => route.fulfill({ status: 401, json: { error: { code: "unauthorized" } } }));
  await page.locator("#health").getByText("Key required").waitFor();
  await page.unrouteAll({ behavior: "wait" });
  await page.keyboard.press("Escape");
  await page.locator("#query").fill("printers");
  await page.locator("#summary").waitFor();
});

test("a reload keeps a collection that is not among the first 1,000", async (context) => {
  const page = await openConsole(context, "unlisted");
  const collections = Array.from({ length: 1000 }, (_, index) => ({ name: `a${index}` }));
  await page.route("**/v1/collections?limit=*", (route) => route.fulfill({ json: { collections } }));
  await page.reload();
  await page.locator("#keyword-lane .hit-id").waitFor();
  assert.equal(await page.locator("#collection").inputValue(), "unlisted");
});

test("a silent lane delays no other list, keeps no old hits, and recovers", async (context) => {
  const page = await openConsole(context, "silent");
  /** @type {import("playwright-core").Route[]} */
  const heldRoutes = [];
  let isSilent = true;
  await page.route("**/search", (route) =>
    isSilent && route.request().postDataJSON().mode !== "keyword" ? heldRoutes.push(route) : route.continue(),
  );
  await page.locator("#query").fill("kettle");
  await page.locator("#keyword-lane").getByText("No hits").waitFor();
  await page.locator("#vector-lane").getByText("Searching").waitFor();

  await fixture.writeDocuments("silent", { upserts: [{ id: "new", text: "kettle" }] });
  isSilent = false;
  await Promise.all(heldRoutes.map((route) => refuseRequest(route, "unavailable")));
  await page.locator("#vector-lane .hit-id").getByText("new").waitFor();
});

test("a collection that is created again has its new settings", async (context) => {
  const page = await openConsole(context, "replaced");
  await fixture.callApi("DELETE", "/v1/collections/replaced");
  await fixture.callApi("PUT", "/v1/collections/replaced", { vector_dimensions: 2 });
  await page.locator("#query").fill("other");
  await page.getByLabel("Query vector").waitFor();
});

test("a hit shows its whole id and its values' types, also on a narrow page", async (context) => {
  const page = await openConsole(context, "layout", { id: "0".repeat(59), attributes: { a: "42", b: 42, c: "שלום!" } });
  await page.setViewportSize({ width: 320, height: 800 });
  const lane = page.locator("#keyword-lane");
  await lane.locator("summary").click();
  await lane.locator("dd").first().waitFor();
  for (const element of [lane.locator(".hit-id"), page.locator(".masthead")]) {
    assert.ok(await element.evaluate((node) => node.scrollWidth <= node.clientWidth));
  }
  const styles = await lane
    .locator("dd")
    .evaluateAll((nodes) =>
      nodes.map((node) => `${getComputedStyle(node, "::before").content} ${getComputedStyle(node).direction}`),
    );
  assert.deepEqual(styles, ["open-quote ltr", "none ltr", "open-quote rtl"]);
});

test("a reload keeps the form, and the vector list names the options that it ignores", async (context) => {
  const page = await openConsole(context, "reloaded");
  await page.getByLabel("All words").check();
  await page.reload();
  await page.locator("#vector-lane").getByText("Ignores: All words").waitFor();
  await waitForResults(page);
  assert.equal(await page.locator("#collection").inputValue(), "reloaded");
  assert.deepEqual(await listHitIds(page, "keyword"), ["a"]);
});

test("the slider's left end is readable while the horizon moves", async (context) => {
  const page = await openConsole(context, "first");
  const { created_ts } = await fixture.callApi("GET", "/v1/collections/first");
  await waitUntil(
    "the horizon",
    async () => (await (await page.waitForResponse("**/v1/status")).json()).gc_horizon_ts > created_ts,
  );
  await page.getByLabel("Snapshot time", { exact: true }).press("Home");
  await waitForResults(page);
  assert.doesNotMatch(await page.locator("#results").innerText(), /snapshot_expired/);
});

test("the slider starts after the timestamps that a restart skipped", async (context) => {
  const page = await openConsole(context, "restarted");
  const { snapshot_ts } = await fixture.callApi("GET", "/v1/collections/restarted");
  const status = await fixture.callApi("GET", "/v1/status");
  assert.ok(status.resumed_ts <= snapshot_ts);
  const json = { ...status, gc_horizon_ts: snapshot_ts - 3600e6, resumed_ts: snapshot_ts };
  await page.route("**/v1/status", (route) => route.fulfill({ json }));
  await waitUntil("the slider's left end at resumed_ts", async () => {
    const slider = page.getByLabel("Snapshot time", { exact: true });
    await slider.press("End");
    const request = page.waitForRequest((sent) => sent.url().endsWith("/search") && sent.postDataJSON().snapshot_ts);
    await slider.press("Home");
    return (await request).postDataJSON().snapshot_ts === snapshot_ts;
  });
});
