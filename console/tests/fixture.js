// A real cluster and a real browser.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { X509Certificate, createHash } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

export const LAUNCHER = fileURLToPath(new URL("../../bin/tidemark", import.meta.url));
const TIMEOUT_MS = 180_000;

/** Resolves to loopback in the browser, as an attacker's name does after DNS rebinding. */
export const REBOUND_HOST = "rebound.test";

/**
 * @param {string} description
 * @param {() => boolean | Promise<boolean>} isReached
 */
export async function waitUntil(description, isReached) {
  const deadlineMs = performance.now() + TIMEOUT_MS;
  while (!(await isReached())) {
    assert.ok(performance.now() < deadlineMs, `Timed out waiting for ${description}`);
    await setTimeout(50);
  }
}

/** @param {{hasCredentials: boolean, extraOptions?: string[]}} options */
export async function startFixture({ hasCredentials, extraOptions = [] }) {
  const directory = mkdtempSync(join(tmpdir(), "tidemark-console-"));
  const credentialsDirectory = join(directory, "credentials");
  const runCredentials = (/** @type {string[]} */ ...options) =>
    execFileSync(LAUNCHER, ["credentials", ...options, "--directory", credentialsDirectory], { stdio: "pipe" })
      .toString()
      .trim();
  const readCredential = (/** @type {string} */ name) => readFileSync(join(credentialsDirectory, name), "utf8").trim();

  const clusterOptions = ["--data-directory", join(directory, "cluster"), "--port=0", "--partitions=2", "--replicas=1"];
  const browserOptions = ["--disable-gpu", "--disable-quic", `--host-resolver-rules=MAP ${REBOUND_HOST} 127.0.0.1`];
  if (hasCredentials) {
    runCredentials("create");
    clusterOptions.push("--credentials", join(credentialsDirectory, "node"));
    const publicKey = new X509Certificate(readCredential("node/node.pem")).publicKey;
    const digest = createHash("sha256").update(publicKey.export({ type: "spki", format: "der" }));
    // The browser trusts this one certificate.
    browserOptions.push(`--ignore-certificate-errors-spki-list=${digest.digest("base64")}`);
  }
  const browser = await chromium.launch({ executablePath: process.env.TIDEMARK_CHROMIUM, args: browserOptions });
  const cluster = spawn(LAUNCHER, ["cluster", "up", ...clusterOptions, ...extraOptions], {
    stdio: ["ignore", "ignore", "inherit"],
  });
  const exit = once(cluster, "exit");
  process.once("exit", () => cluster.kill());

  async function stop() {
    cluster.kill();
    await Promise.all([exit, browser.close()]);
    rmSync(directory, { recursive: true });
  }

  const descriptorPath = join(directory, "cluster", "cluster.json");
  await waitUntil("the cluster", () => {
    assert.equal(cluster.exitCode, null, "The cluster exited");
    return existsSync(descriptorPath);
  }).catch(async (error) => {
    await stop();
    throw error;
  });
  /** @type {{brokers: [string], nodes: {name: string, pid: number}[]}} */
  const descriptor = JSON.parse(readFileSync(descriptorPath, "utf8"));
  const url = descriptor.brokers[0];

  /**
   * Calls the API as an administrator, and repeats a retryable refusal.
   * @param {string} method
   * @param {string} path
   * @param {object | string} [body]
   */
  async function callApi(method, path, body = "") {
    /** @type {any} */
    let content;
    await waitUntil(`${method} ${path}`, async () => {
      const request = hasCredentials
        ? https.request(url + path, {
            method,
            ca: readCredential("ca.pem"),
            headers: { Authorization: `Bearer ${readCredential("admin.key")}` },
          })
        : http.request(url + path, { method });
      request.end(typeof body === "string" ? body : JSON.stringify(body));
      content = await json((await once(request, "response"))[0]);
      return !content.error?.retryable;
    });
    assert.equal(content.error, undefined);
    return content;
  }

  /**
   * Returns the commit timestamp once a read without `min_ts` sees the write.
   * @param {string} collection
   * @param {object | string} request
   * @returns {Promise<number>}
   */
  async function writeDocuments(collection, request) {
    const path = `/v1/collections/${collection}`;
    const { commit_ts } = await callApi("POST", `${path}/write`, request);
    const { vector_dimensions } = await callApi("GET", path);
    const vector = vector_dimensions && Array(vector_dimensions).fill(1);
    await callApi("POST", `${path}/search`, { query: "any", vector, min_ts: commit_ts, timeout_ms: 30_000 });
    return commit_ts;
  }

  /** @param {import("node:test").TestContext} context */
  async function openPage(context) {
    const page = await browser.newPage();
    page.setDefaultTimeout(TIMEOUT_MS);
    /** @type {string[]} */
    const errors = [];
    page.on("pageerror", (error) => errors.push(error.message));
    page.on("console", (message) => /Content Security Policy/i.test(message.text()) && errors.push(message.text()));
    context.after(async () => {
      await page.close();
      assert.deepEqual(errors, []);
    });
    return page;
  }

  return { url, directory, nodes: descriptor.nodes, callApi, writeDocuments, openPage, runCredentials, stop };
}

/** @param {import("playwright-core").Page} page */
export async function waitForResults(page) {
  await page.locator("#results[aria-busy=false]").waitFor();
}

/**
 * @param {import("playwright-core").Page} page
 * @param {string} collection
 * @param {string} query
 */
export async function submitSearch(page, collection, query) {
  await waitForResults(page);
  await page.locator("#collection").fill(collection);
  await page.locator("#query").fill(query);
  await waitForResults(page);
}

/**
 * @param {import("playwright-core").Page} page
 * @param {string} mode
 */
export function listHitIds(page, mode) {
  return page.locator(`#${mode}-lane .hit-id`).allTextContents();
}
