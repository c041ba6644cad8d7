import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { LAUNCHER, listHitIds, startFixture, submitSearch, waitForResults, waitUntil } from "./fixture.js";

const fixture = await startFixture({ hasCredentials: true });
after(fixture.stop);

/**
 * @param {string} name
 * @param {string} collections
 */
function addKey(name, collections) {
  return fixture.runCredentials("add-key", "--name", name, "--access=read", "--collections", collections);
}

/**
 * Enters `key` once the broker accepts it.
 * @param {import("playwright-core").Page} page
 * @param {string} key
 */
async function connectWithKey(page, key) {
  await waitUntil("the new key", () =>
    page.evaluate(async (key) => (await fetch("v1/pins", { headers: { Authorization: `Bearer ${key}` } })).ok, key),
  );
  await page.locator("#key-button").dispatchEvent("click");
  await page.locator("#key-input").fill(key);
  await page.getByRole("button", { name: "Connect" }).click();
  await page
    .locator("#health")
    .getByText(/^(?!Key required|Connecting)/)
    .waitFor();
  await waitForResults(page);
}

test("the command of an empty cluster works with credentials, and names the key that it needs", async (context) => {
  const page = await fixture.openPage(context);
  await page.goto(fixture.url);
  await connectWithKey(page, addKey("newcomer", "*"));
  await page.locator("#import-command").waitFor();
  const panelText = await page.locator("#empty-cluster").innerText();
  const command = (await page.locator("#import-command").innerText()).replace("bin/tidemark", '"$0"');
  execFileSync("bash", ["-c", command, LAUNCHER], { cwd: fixture.directory, stdio: "pipe" });
  await fixture.callApi("DELETE", "/v1/collections/tickets");
  assert.match(panelText, /Change the paths.*read key/s);
});

test("the console shows what its API key may see", async (context) => {
  const scopedKey = addKey("scoped", "tickets");
  const clusterKey = addKey("cluster", "*");
  for (const name of ["payroll", "tickets"]) {
    await fixture.callApi("PUT", `/v1/collections/${name}`);
    await fixture.writeDocuments(name, { upserts: [{ id: `${name}-1`, text: "late payment" }] });
  }
  const page = await fixture.openPage(context);
  const dialog = page.getByRole("dialog");
  const enterKey = async (/** @type {string} */ key) => {
    await dialog.getByLabel("API key", { exact: true }).fill(key);
    await dialog.getByRole("button", { name: "Connect" }).click();
  };
  await page.goto(fixture.url);
  await waitUntil("the new keys", () =>
    page.evaluate(
      async (key) => (await fetch("v1/pins", { headers: { Authorization: `Bearer ${key}` } })).ok,
      clusterKey,
    ),
  );

  await enterKey("tmk_unknown");
  await dialog.getByRole("alert").waitFor();

  await enterKey(clusterKey);
  await page.locator(".partition").nth(1).waitFor();
  await submitSearch(page, "payroll", "payment");
  assert.deepEqual(await listHitIds(page, "hybrid"), ["payroll-1"]);

  await page.getByRole("button", { name: "API key" }).click();
  await enterKey(scopedKey);
  await page.getByRole("status").getByText("Limited key").waitFor();
  await page.locator("#hybrid-lane").getByText("tickets-1").waitFor();
  assert.deepEqual(await page.locator("#collection-names option").allTextContents(), ["tickets"]);
  assert.equal(await page.locator("#partitions").isVisible(), false);
  await submitSearch(page, "payroll", "payment");
  assert.match(await page.locator("#hybrid-lane").innerText(), /does not cover the collection/);
  assert.equal(await page.evaluate(() => localStorage.length + document.cookie.length), 0);

  fixture.runCredentials("revoke-key", "--name=scoped");
  await dialog.getByRole("alert").waitFor();
});

test("nothing of a collection remains after its key is replaced, forgotten or revoked", async (context) => {
  const ownerKey = addKey("owner", "secret-*");
  const otherKey = addKey("other", "unused");
  await fixture.callApi("PUT", "/v1/collections/secret-name", { text_fields: { secret_a: 1, secret_b: 1 } });
  await fixture.writeDocuments("secret-name", { upserts: [{ id: "secret-id", texts: { secret_a: "secret plan" } }] });
  const page = await fixture.openPage(context);
  await page.goto(fixture.url);
  const removals = {
    replaced: () => connectWithKey(page, otherKey),
    forgotten: async () => {
      await page.getByRole("button", { name: "API key" }).click();
      await page.getByRole("button", { name: "Forget key" }).click();
      await page.locator("#health").getByText("Key required").waitFor();
    },
    revoked: async () => {
      fixture.runCredentials("revoke-key", "--name=owner");
      await page.getByRole("dialog").getByRole("alert").waitFor();
    },
  };
  const remains = [];
  for (const [removal, removeKey] of Object.entries(removals)) {
    await connectWithKey(page, ownerKey);
    await submitSearch(page, "secret-name", "plan");
    await page.getByLabel("secret_b").uncheck();
    await page.reload();
    await page.locator("#keyword-lane").getByText("secret-id").waitFor();
    await removeKey();
    await waitForResults(page);
    const state = await page.evaluate(() =>
      JSON.stringify([
        document.body.outerHTML,
        [...document.querySelectorAll("input")].map(({ value }) => value),
        { ...sessionStorage },
      ]),
    );
    remains.push(...[...new Set(state.match(/secret[-_ ]\w+/g))].map((text) => `${removal}: ${text}`));
  }
  assert.deepEqual(remains, []);
});

test("an unchecked field stays so if the listing fails during a change of the key", async (context) => {
  await fixture.callApi("PUT", "/v1/collections/notes", { text_fields: { subject: 1, body: 1 } });
  const page = await fixture.openPage(context);
  await page.goto(fixture.url);
  await connectWithKey(page, addKey("first", "notes"));
  await submitSearch(page, "notes", "plan");
  await page.getByLabel("body ×1").uncheck();
  await page.route(/v1\/collections\?/, (route) => route.abort());
  await connectWithKey(page, addKey("second", "notes"));
  await submitSearch(page, "notes", "refund");
  assert.equal(await page.getByLabel("body ×1").isChecked(), false);
});
