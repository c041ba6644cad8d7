import assert from "node:assert/strict";
import { after, test } from "node:test";
import { listHitIds, startFixture, submitSearch, waitUntil } from "./fixture.js";

const fixture = await startFixture({ hasCredentials: true });
after(fixture.stop);

test("the console shows what its API key may see", async (context) => {
  const addKey = (/** @type {string} */ name, /** @type {string} */ collections) =>
    fixture.runCredentials("add-key", "--name", name, "--access=read", "--collections", collections);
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
