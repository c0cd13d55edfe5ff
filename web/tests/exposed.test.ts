import assert from "node:assert/strict";
import { createHash, X509Certificate } from "node:crypto";
import { hostname } from "node:os";
import { test } from "node:test";
import { coverageOf, download, launch, open, panel, press, shows } from "./browser";
import { Cluster, whilePaused } from "./cluster";

test("beyond loopback, a viewer signs in to watch over HTTPS, through either gateway", async (t) => {
  const cluster = await Cluster.startExposed();
  t.after(() => cluster.close());
  const { publicKey } = new X509Certificate(
    await cluster.read(`credentials/members/${hostname()}.crt`),
  );
  const pin = createHash("sha256").update(publicKey.export({ type: "spki", format: "der" }));
  const browser = await launch(`--ignore-certificate-errors-spki-list=${pin.digest("base64")}`);
  assert.match(cluster.url, /^https:/);
  const page = await open(t, browser, cluster.url);
  t.after(() => browser.close());
  await shows(page.getByRole("alert"), "Sign in to watch: a token is needed");

  const count = () => cluster.run("generate", "first", "--rate=10k", "--seconds=1", "--run");
  await count();
  const token = await cluster.run("token", "create", "ana", "--watch", "first");
  await press(page, "Sign in");
  await page.getByLabel("Token").fill(token.trim());
  await press(page.getByRole("dialog"), "Sign in");
  await press(page, "Run totals");
  await shows(coverageOf(page), "Run 1");

  const gateways = await cluster.processes("gateway");
  assert.equal(gateways.length, 2);
  await whilePaused(gateways.slice(0, 1), async () => {
    await count();
    await shows(coverageOf(page), "Run 2");
    assert.match((await download(panel(page, "Spectrum"), "CSV")).name, /-run-2-/);
  });
});
