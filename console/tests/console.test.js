import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, test } from "node:test";
import { LAUNCHER, REBOUND_HOST, listHitIds, startFixture, submitSearch, waitForResults } from "./fixture.js";

const MODES = ["keyword", "vector", "hybrid"];
const fixture = await startFixture({ hasCredentials: false });
after(fixture.stop);

/**
 * @param {import("node:test").TestContext} context
 * @param {string} collection
 * @param {Record<string, string>} textsById
 */
async function openConsole(context, collection, textsById) {
  await fixture.callApi("PUT", `/v1/collections/${collection}`);
  await fixture.writeDocuments(collection, { upserts: Object.entries(textsById).map(([id, text]) => ({ id, text })) });
  const page = await fixture.openPage(context);
  await page.goto(fixture.url);
  return page;
}

test("the three lists equal the API's answers at one snapshot", async (context) => {
  const page = await openConsole(context, "lanes", { a: "refund for a kettle", b: "kettle", c: "refunded kettles" });
  await waitForResults(page);
  assert.equal(await page.locator("#collection").inputValue(), "lanes");
  /** @type {Promise<{snapshot_ts: number}>[]} */
  const answers = [];
  page.on("response", (response) => response.url().endsWith("/search") && answers.push(response.json()));
  await submitSearch(page, "lanes", "kettle refund");

  const timestamps = (await Promise.all(answers)).map((answer) => answer.snapshot_ts);
  assert.deepEqual(timestamps, Array(3).fill(timestamps[0]));
  assert.match(await page.locator("#snapshot-detail").innerText(), new RegExp(`${timestamps[0]}$`));
  for (const mode of MODES) {
    const request = { query: "kettle refund", mode, snapshot_ts: timestamps[0] };
    /** @type {{hits: {id: string}[]}} */
    const expected = await fixture.callApi("POST", "/v1/collections/lanes/search", request);
    assert.deepEqual(
      await listHitIds(page, mode),
      expected.hits.map((hit) => hit.id),
    );
  }
  await page.locator("#keyword-lane .hit").first().hover();
  assert.equal(await page.locator(".hit.linked").count(), 3);

  await page.getByLabel("All words").check();
  await waitForResults(page);
  assert.deepEqual(await listHitIds(page, "hybrid"), ["a"]);
  assert.deepEqual(await listHitIds(page, "keyword"), ["a"]);
  await page.getByLabel("Filter").fill("{");
  await waitForResults(page);
  assert.match(await page.locator("#hybrid-lane").innerText(), /filter is not valid JSON/);
});

test("a misspelled or mistyped filter field is reported", async (context) => {
  const page = await openConsole(context, "notes", {});
  await fixture.writeDocuments("notes", { upserts: [{ id: "a", text: "salary", attributes: { private: "true" } }] });
  await submitSearch(page, "notes", "salary");
  const notice = page.locator("#unknown-fields");
  assert.equal(await notice.isVisible(), false);

  await page.getByLabel("Filter").fill('{"not": {"field": "<b>privat", "eq": "true"}}');
  await waitForResults(page);
  assert.equal(await notice.isVisible(), true);
  assert.equal(await notice.innerText(), 'No document at this snapshot has the attribute "<b>privat".');

  await page.getByLabel("Filter").fill('{"not": {"field": "private", "eq": true}}');
  await waitForResults(page);
  assert.equal(await notice.isVisible(), false);
  for (const mode of MODES) {
    assert.match(await page.locator(`#${mode}-lane`).innerText(), /invalid_request.*'private' with type boolean/);
  }
});

test("a correction is shown while it applies", async (context) => {
  const page = await openConsole(context, "typos", { a: "broken kettle", b: "broken toaster" });
  await page.getByLabel("All words").check();
  await submitSearch(page, "typos", "brokn ketle");
  assert.deepEqual(await listHitIds(page, "keyword"), []);
  const notice = page.locator("#corrections");
  assert.ok(await notice.isHidden());

  await page.getByLabel("Typos").check();
  await waitForResults(page);
  assert.equal(await notice.innerText(), "Searched for broken in place of brokn, and for kettle in place of ketle.");
  assert.deepEqual(await listHitIds(page, "hybrid"), ["a"]);
  assert.deepEqual(await page.locator("#keyword-lane mark").allTextContents(), ["broken", "kettle"]);
  assert.equal(await page.locator("#ignored-options").innerText(), "Ignores: All words, Typos");

  for (const query of ["broken kettle", ""]) {
    await submitSearch(page, "typos", "ketle");
    assert.ok(await notice.isVisible());
    await submitSearch(page, "typos", query);
    assert.ok(await notice.isHidden());
  }
});

test("a collapsed list has one hit for each value, and names the value", async (context) => {
  const page = await openConsole(context, "chunks", {});
  await fixture.writeDocuments("chunks", {
    upserts: [
      { id: "a-1", text: "kettle", attributes: { article: "<b>a</b>" } },
      { id: "a-2", text: "kettle lid", attributes: { article: "<b>a</b>" } },
      { id: "b-1", text: "kettle lid leaks", attributes: { article: 7 } },
      { id: "c", text: "kettle lid leaks at night" },
    ],
  });
  await submitSearch(page, "chunks", "kettle");
  await page.getByLabel("Collapse by").fill("article");
  await waitForResults(page);
  for (const mode of MODES) {
    assert.deepEqual((await listHitIds(page, mode)).sort(), ["a-1", "b-1", "c"]);
    assert.deepEqual(await page.locator(`#${mode}-lane .collapse-value`).allTextContents(), [
      'Best of article "<b>a</b>"',
      "Best of article 7",
    ]);
  }

  await page.getByLabel("Collapse by").fill("constructor");
  await waitForResults(page);
  assert.equal((await listHitIds(page, "keyword")).length, 4);
  assert.equal(await page.locator(".collapse-value").count(), 0);
  assert.match(await page.locator("#unknown-fields").innerText(), /"constructor"/);
});

test("a pasted query can have 8,192 distinct words", async (context) => {
  const words = Array.from({ length: 8192 }, (_, index) =>
    `${index}`.replace(/\d/g, (digit) => "abcdefghij".charAt(Number(digit))),
  );
  const page = await openConsole(context, "pasted", { a: words.slice(-3).join(" "), b: "other" });
  await submitSearch(page, "pasted", words.join(" "));
  assert.deepEqual(await listHitIds(page, "keyword"), ["a"]);
});

test("the slider and a pin move the snapshot back", async (context) => {
  const page = await openConsole(context, "history", { old: "printer jam" });
  const pin = await fixture.callApi("POST", "/v1/pins", {});
  await fixture.writeDocuments("history", { upserts: [{ id: "new", text: "printer fire" }], deletes: ["old"] });
  await submitSearch(page, "history", "printer");
  assert.deepEqual(await listHitIds(page, "hybrid"), ["new"]);

  await page.locator(".pin").click();
  await waitForResults(page);
  assert.match(await page.locator("#snapshot-detail").innerText(), new RegExp(`${pin.snapshot_ts}$`));
  for (const mode of MODES) {
    assert.deepEqual(await listHitIds(page, mode), ["old"]);
  }

  // The slider starts at the collection's creation.
  await page.getByLabel("Snapshot time", { exact: true }).press("Home");
  await waitForResults(page);
  assert.match(await page.locator("#hybrid-lane").innerText(), /No hits at this snapshot/);
  await page.getByRole("button", { name: "Go to latest" }).click();
  await waitForResults(page);
  assert.deepEqual(await listHitIds(page, "hybrid"), ["new"]);
});

test("a ticket's text, id and attributes stay text", async (context) => {
  const markup = `<img src=x onerror="document.title='changed'"><script>document.title='changed'</script>`;
  const text = `😀😀 payload ${markup}`;
  const page = await openConsole(context, "markup", {});
  const upsert = JSON.stringify({ id: markup, text, attributes: { [markup]: markup, size: 0 } });
  await fixture.writeDocuments("markup", `{"upserts": [${upsert.replace('"size":0', '"size":9007199254740993')}]}`);
  await submitSearch(page, "markup", "payload");

  const lane = page.locator("#keyword-lane");
  assert.deepEqual(await lane.locator("mark").allTextContents(), ["payload"]);
  await lane.locator("summary").click();
  assert.equal(await lane.locator(".document-text").textContent(), text);
  assert.deepEqual(await lane.locator(".hit-id, dt, dd").allTextContents(), [
    markup,
    markup,
    markup,
    "size",
    "9007199254740993",
  ]);
  assert.equal(await page.locator("#results :is(img, script)").count(), 0);
  assert.equal(await page.title(), "Tidemark console");
  const policy = (await fetch(fixture.url)).headers.get("Content-Security-Policy");
  assert.match(policy ?? "", /default-src 'none'.*require-trusted-types-for 'script'/);
});

test("a collection with its own vectors takes a query vector", async (context) => {
  await fixture.callApi("PUT", "/v1/collections/vectors", { vector_dimensions: 2 });
  await fixture.writeDocuments("vectors", {
    upserts: [
      { id: "east", text: "compass", vector: [1, 0] },
      { id: "north", text: "map", vector: [0, 1] },
    ],
  });
  const page = await fixture.openPage(context);
  await page.goto(fixture.url);
  await submitSearch(page, "vectors", "compass");
  await page.getByLabel("Query vector").fill("[0.1, 1]");
  await waitForResults(page);
  assert.deepEqual(await listHitIds(page, "keyword"), ["east"]);
  assert.deepEqual(await listHitIds(page, "vector"), ["north", "east"]);
});

test("a collection with text fields shows them, and searches only the selected ones", async (context) => {
  await fixture.callApi("PUT", "/v1/collections/with-fields", { text_fields: { subject: 3, "<b>notes": 1 } });
  await fixture.writeDocuments("with-fields", {
    upserts: [
      { id: "public", texts: { subject: "Refund please", "<b>notes": "refund approved" } },
      { id: "private", texts: { subject: "Broken kettle", "<b>notes": "no refund" } },
    ],
  });
  const page = await fixture.openPage(context);
  await page.goto(fixture.url);
  await submitSearch(page, "with-fields", "refund");
  assert.deepEqual(await listHitIds(page, "keyword"), ["public", "private"]);
  const firstHit = page.locator("#keyword-lane .hit").first();
  assert.deepEqual(await firstHit.locator(".snippet .field-name").allTextContents(), ["subject", "<b>notes"]);
  assert.deepEqual(await firstHit.locator("mark").allTextContents(), ["Refund", "refund"]);
  await firstHit.locator("summary").click();
  await firstHit.locator(".commit").waitFor();
  assert.deepEqual(await firstHit.locator(".document-text").allTextContents(), [
    "subject Refund please",
    "<b>notes refund approved",
  ]);

  await page.getByLabel("<b>notes ×1").uncheck();
  await waitForResults(page);
  assert.deepEqual(await listHitIds(page, "keyword"), ["public"]);
  assert.deepEqual(await listHitIds(page, "hybrid"), ["public"]);
  assert.match(await page.locator("#vector-lane").innerText(), /covers all fields/);
  assert.doesNotMatch((await page.locator("#results").textContent()) ?? "", /approved/);

  await page.getByLabel("subject ×3").uncheck();
  await waitForResults(page);
  assert.match(await page.locator("#keyword-lane").innerText(), /Select a field/);
});

test("a hit shows every text field with its own highlights, closed and open", async (context) => {
  const filler = " lorem ipsum".repeat(30);
  const texts = { subject: "<i>Kettle", body: `😀 Refund${filler}`, reply: `REFUND${filler}`, notes: "no refund" };
  await fixture.callApi("PUT", "/v1/collections/marked", { text_fields: { subject: 1, body: 1, reply: 1, notes: 1 } });
  await fixture.writeDocuments("marked", { upserts: [{ id: "a", texts }] });
  const page = await fixture.openPage(context);
  await page.goto(fixture.url);
  await submitSearch(page, "marked", "refund");
  const hit = page.locator("#keyword-lane .hit");
  const listVisibleMarks = (/** @type {string} */ selector) =>
    hit
      .locator(selector)
      .evaluateAll((fields) =>
        fields.map((field) =>
          [...field.querySelectorAll(".field-name, mark")]
            .filter((node) => node.getBoundingClientRect().top < field.getBoundingClientRect().bottom)
            .map((node) => node.textContent),
        ),
      );
  const expected = [["subject"], ["body", "Refund"], ["reply", "REFUND"], ["notes", "refund"]];
  assert.deepEqual(await listVisibleMarks(".snippet"), expected);
  await hit.locator("summary").click();
  await hit.locator(".commit").waitFor();
  assert.deepEqual(await listVisibleMarks(".document-text"), expected);
  assert.equal(await hit.locator("i").count(), 0);
});

test("a 1 MiB document is laid out in bounded chunks", async (context) => {
  const text = `log ${"😀שa ".repeat(131_071)}`;
  const attributes = Object.fromEntries(Array.from({ length: 256 }, (_, index) => [`a${index}`, "x".repeat(4096)]));
  const page = await openConsole(context, "long", {});
  await fixture.writeDocuments("long", { upserts: [{ id: "a", text, attributes }] });
  await submitSearch(page, "long", "log");
  const hit = page.locator("#keyword-lane .hit");
  await hit.locator("summary").click();
  await hit.locator(".commit").waitFor();
  const characterCount = await hit.evaluate((node) => node.textContent.length);
  assert.ok(characterCount < 50_000, `The hit has ${characterCount} characters`);

  const body = hit.locator(".document-text");
  await body.getByRole("button", { name: "Show more" }).click();
  assert.equal(await body.textContent(), `${[...text].slice(0, 10_000).join("")}Show more`);
  const attributeButton = hit.locator(".attributes > button");
  for (let clickCount = 0; clickCount < 3; clickCount++) {
    await attributeButton.click();
  }
  assert.deepEqual((await hit.locator("dt").allTextContents()).sort(), Object.keys(attributes).sort());
  assert.equal(await attributeButton.count(), 0);
});

test("a reindex while the page is open", async (context) => {
  await fixture.callApi("PUT", "/v1/collections/rebuilt", { text_fields: { subject: 1, notes: 1 } });
  await fixture.writeDocuments("rebuilt", {
    upserts: [
      { id: "public", texts: { subject: "refund" } },
      { id: "private", texts: { notes: "refund" } },
    ],
  });
  const page = await openConsole(context, "unrelated", { a: "refund" });
  await submitSearch(page, "rebuilt", "refund");
  await page.getByLabel("notes ×1").uncheck();
  await waitForResults(page);
  execFileSync(LAUNCHER, ["reindex", "--url", fixture.url, "--collection=rebuilt", "--partitions=1"], {
    stdio: "pipe",
  });

  await context.test("the slider starts at the reindex", async () => {
    const { published_ts } = await fixture.callApi("GET", "/v1/collections/rebuilt");
    await page.locator("#snapshot-slider").press("Home");
    await waitForResults(page);
    assert.doesNotMatch(await page.locator("#results").innerText(), /snapshot_expired/);
    assert.match(await page.locator("#snapshot-detail").innerText(), new RegExp(`${published_ts}$`));
  });

  await context.test("an unchecked field stays so, also after a reload and another collection", async () => {
    await page.locator("#snapshot-slider").press("End");
    for (const changePage of [async () => {}, () => page.reload(), () => submitSearch(page, "unrelated", "refund")]) {
      await changePage();
      await submitSearch(page, "rebuilt", "refund");
      assert.deepEqual(await listHitIds(page, "keyword"), ["public"]);
      assert.equal(await page.getByLabel("notes ×1").isChecked(), false);
    }
  });
});

test("a copied id or attribute equals the stored one", async (context) => {
  const page = await openConsole(context, "values", {});
  const longValue = "x".repeat(400);
  const attributes = `{"a": 20.0, "b": -0.0, "c": "a\\n\\n  b", "d": [1, 2], "e  f": "${longValue}"}`;
  await fixture.writeDocuments(
    "values",
    `{"upserts": [{"id": "a  b", "text": "kettle", "attributes": ${attributes}}]}`,
  );
  await submitSearch(page, "values", "kettle");
  const lane = page.locator("#keyword-lane");
  await lane.locator("summary").click();
  await lane.getByRole("button", { name: "Show more" }).click();
  const copies = await lane.locator(".hit-id, dt, dd").evaluateAll((nodes) =>
    nodes.map((node) => {
      getSelection()?.selectAllChildren(node);
      return `${getSelection()}`;
    }),
  );
  assert.deepEqual(copies, ["a  b", "a", "20.0", "b", "-0.0", "c", "a\n\n  b", "d", "[1,2]", "e  f", longValue]);
});

test("a notice names a collection that did not exist at the fixed snapshot", async (context) => {
  const page = await openConsole(context, "earlier", { a: "kettle" });
  await submitSearch(page, "earlier", "kettle");
  await page.locator("#snapshot-slider").press("Home");
  await fixture.callApi("PUT", "/v1/collections/later");
  await fixture.writeDocuments("later", { upserts: [{ id: "a", text: "kettle" }] });
  await submitSearch(page, "later", "kettle");
  assert.match(await page.locator("#hybrid-lane").innerText(), /did not exist at this snapshot/);
});

test("a snippet shows a match at the end of a long text", async (context) => {
  const page = await openConsole(context, "last-word", { a: `${"WWWWWWWW MMMMMMMM ".repeat(30)}kettle` });
  await submitSearch(page, "last-word", "kettle");
  const snippet = await page.locator("#keyword-lane .snippet").boundingBox();
  const mark = await page.locator("#keyword-lane mark").boundingBox();
  assert.ok(snippet && mark && mark.y + mark.height <= snippet.y + snippet.height, JSON.stringify({ snippet, mark }));
});

test("a long field name wraps on a narrow page", async (context) => {
  await fixture.callApi("PUT", "/v1/collections/long-field", { text_fields: { ["w".repeat(64)]: 1 } });
  const page = await fixture.openPage(context);
  await page.setViewportSize({ width: 360, height: 800 });
  await page.goto(fixture.url);
  await submitSearch(page, "long-field", "kettle");
  assert.equal(await page.locator("#search-fields label").count(), 1);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
});

test("the focus stays near a button that is removed or disabled", async (context) => {
  const page = await openConsole(context, "focus", { a: `kettle ${"lid ".repeat(1500)}` });
  await submitSearch(page, "focus", "kettle");
  await page.locator("#keyword-lane summary").click();
  await page.getByRole("button", { name: "Show more" }).press("Enter");
  const textFocusCount = await page.locator(".document-text:focus-within").count();
  await page.locator("#snapshot-slider").press("Home");
  await waitForResults(page);
  await page.getByRole("button", { name: "Go to latest" }).press("Enter");
  await waitForResults(page);
  assert.deepEqual([textFocusCount, await page.locator("#snapshot-slider:focus").count()], [1, 1]);
});

test("a page of another origin can neither write nor read", async (context) => {
  await fixture.callApi("PUT", "/v1/collections/guarded");
  const server = createServer((_request, response) => response.setHeader("Content-Type", "text/html").end("<body>"));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const page = await fixture.openPage(context);
  await page.goto(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`);
  const path = "/v1/collections/guarded";
  const body = JSON.stringify({ upserts: [{ id: "a", text: "=" }] });

  // A browser sends these without a preflight.
  const requests = [
    { url: `${fixture.url}${path}/write`, method: "POST", body },
    { url: `${fixture.url}${path}/changes`, method: "GET" },
  ];
  const session = await page.context().newCDPSession(page);
  await session.send("Network.enable");
  for (const request of requests) {
    // The page also requests its icon, and the two events of a request arrive in either order.
    const status = new Promise((resolve) => {
      const statusesById = new Map();
      let requestId = "";
      const resolveIfKnown = () => statusesById.has(requestId) && resolve(statusesById.get(requestId));
      session.on("Network.requestWillBeSent", (event) => {
        requestId = event.request.url === request.url ? event.requestId : requestId;
        resolveIfKnown();
      });
      session.on("Network.responseReceivedExtraInfo", (event) => {
        statusesById.set(event.requestId, event.statusCode);
        resolveIfKnown();
      });
    });
    await page.evaluate(
      ({ url, ...options }) =>
        fetch(url, { ...options, mode: "no-cors" }).then(
          () => {},
          () => {},
        ),
      request,
    );
    assert.equal(await status, 403, request.url);
  }

  const rebound = await page.goto(`${fixture.url.replace("127.0.0.1", REBOUND_HOST)}/`);
  assert.equal(rebound?.status(), 403);
  const sameOriginStatus = await page.evaluate(
    async ({ url, body }) => (await fetch(url, { method: "POST", body })).status,
    { url: `${path}/write`, body },
  );
  assert.equal(sameOriginStatus, 403);
  assert.equal((await fixture.callApi("GET", path)).document_count, 0);
});

test("the map shows deltas, and a lane that stops", async (context) => {
  await fixture.callApi("POST", "/v1/admin/indexing", { paused: true });
  const page = await openConsole(context, "map", { a: "outage" });
  await page.getByRole("status").getByText("Indexing paused").waitFor();
  assert.equal(await page.locator(".partition").count(), 2);
  await page
    .locator(".partition .delta", { hasText: /^[1-9]/ })
    .first()
    .waitFor();

  const reader = fixture.nodes.find((node) => node.name === "vector-reader-0");
  assert.ok(reader);
  process.kill(reader.pid, "SIGKILL");
  await page.getByRole("status").getByText("2 of 2 partitions behind").waitFor();
  await page.locator(".partition.stale").nth(1).waitFor();
  await submitSearch(page, "map", "outage");
  assert.deepEqual(await listHitIds(page, "keyword"), ["a"]);
  assert.equal(await page.locator(".lane .error").count(), 2);
});
