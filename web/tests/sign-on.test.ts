// A visitor who signs in through the facility's provider.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { coverageOf, launch, open, panel, press, shows } from "./browser";
import { Cluster, eventually, example } from "./cluster";
import { Provider } from "./provider";

const follow = (page: Page, name: string) => page.getByRole("link", { name, exact: true }).click();

async function setUp(t: TestContext) {
  const user = { preferred_username: "ana", proposals: [12], steer: ["small"] };
  const provider = await new Provider(user).start();
  const table = `[cluster.sign_on]\nissuer = "${provider.issuer}"\nclient_id = "halvard"\n`;
  const cluster = await Cluster.start(`${await example("small")}\n${table}`);
  const browser = await launch();
  cluster.spawn("generate", "small", "--rate", "100k");
  const page = await open(t, browser, cluster.url);
  t.after(() => Promise.all([cluster.close(), browser.close()]));
  t.after(() => provider.close());
  return { provider, cluster, page };
}

async function signIn(page: Page, answer = "Allow") {
  await press(page, "Sign in");
  await press(page, "Use my account at 127.0.0.1");
  await follow(page, answer);
}

const signedIn = (page: Page) => shows(page.getByRole("banner"), "Sign out ana@127.0.0.1");

test("a visitor signs in, runs a scan, and finds nothing of another proposal", async (t) => {
  const { provider, cluster, page } = await setUp(t);
  const fields = ["--field=proposal=99", "--field=scan=rock", "--field=sample=SECRET"];
  await cluster.run("run", "start", "small", "--title=SECRET", ...fields);

  await signIn(page, "Deny");
  await shows(page.getByRole("log"), "You are not signed in: access_denied.");
  await signIn(page, "Answer another tab");
  await shows(page.getByRole("log"), /You are not signed in: .*state/);
  await follow(page, "Runs");
  await shows(page.locator("main"), "SECRET");
  const address = page.url();
  // Run 1 is not this visitor's newest, so the page soon rewrites the address that it returns to.
  let returns: string[] = [];
  page.on("framenavigated", (frame) => {
    returns = frame.url().startsWith(cluster.url) ? [...returns, frame.url()] : [];
  });
  await signIn(page);
  await signedIn(page);
  await eventually(() => assert(returns.includes(address), returns.join(" ")));

  await follow(page, "Live");
  await shows(page.getByRole("note"), /Another proposal's run is going on.*proposals: 12\./);
  await cluster.run("run", "stop", "small");
  await shows(page.getByRole("note"), /^Live counts are shown only/);
  for (const run of [2, 3, 4]) {
    await press(page, "Start run");
    const dialog = page.getByRole("dialog");
    await dialog.getByRole("combobox", { name: "Count until" }).selectOption("a time");
    for (const [label, text] of Object.entries({ Title: "mine", Scan: "rock", Seconds: "1" }))
      await dialog.getByLabel(label, { exact: true }).fill(text);
    await press(dialog, "Start");
    await eventually(async () => {
      const { state } = await cluster.api<{ state: string }>(`instruments/small/runs/${run}`);
      assert.equal(state, "finished");
    });
  }
  await follow(page, "Runs");
  await shows(panel(page, "Scan"), "rock has 3 finished runs.");
  const tabs = { Runs: "mine", Orders: "ana@127.0.0.1", Health: "root" };
  for (const [name, expected] of Object.entries(tabs)) {
    await follow(page, name);
    await shows(page.locator("main"), expected);
    assert.doesNotMatch(await page.content(), /SECRET/);
  }

  await page.reload();
  await signedIn(page);
  await press(page, "Sign out ana@127.0.0.1");
  assert.equal(await page.evaluate(() => JSON.stringify(sessionStorage)), "{}");
  await signIn(page);
  const prompts = provider.visits.map((visit) => visit.get("prompt"));
  assert.deepEqual(prompts, [null, null, null, "login"]);
});

test("the page renews its token, and goes on without the provider until that expires", async (t) => {
  const { provider, cluster, page } = await setUp(t);
  provider.lifetimeS = 24;
  await cluster.run("run", "start", "small", "--field=proposal=12");
  await signIn(page);
  await signedIn(page);
  const subscribed: string[] = [];
  page.on("websocket", (socket) =>
    socket.on("framesent", ({ payload }) => subscribed.push(payload.toString())),
  );
  const counts = async () => (await shows(coverageOf(page), /^Run 1.*?([\d,]+) counts/))[0] ?? 0;

  await eventually(() => assert.equal(provider.renewals, 1), 30_000);
  provider.isDown = true;
  await eventually(async () => {
    const token = await page.evaluate(() => sessionStorage.getItem("halvard-token"));
    const count = subscribed.filter((message) => message.includes(token ?? "")).length;
    assert(count >= 2 && provider.unanswered > 0, "both links have the new token");
  }, 30_000);
  await signedIn(page);
  const before = await counts();
  await eventually(async () => assert((await counts()) > before, "the counts rise"));
  await shows(page.getByRole("log"), "You are not signed in: the token has expired.");
});
