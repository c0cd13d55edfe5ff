// The page of a visitor, whose token is limited to a proposal.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { coverageOf, launch, open, press, shows } from "./browser";
import { Cluster, example } from "./cluster";

const tab = (page: Page, name: string) => page.getByRole("link", { name, exact: true }).click();

test("a visitor counts, and finds nothing of another proposal", async (t) => {
  const cluster = await Cluster.start(await example("small"));
  let token = "";
  await cluster.setUp(async () => {
    token = await cluster.run("token", "create", "ana", "--steer=small", "--proposal=12");
  });
  const browser = await launch();
  cluster.spawn("generate", "small", "--rate", "100k");
  const page = await open(t, browser, `${cluster.url}#token=${token.trim()}`);
  t.after(() => Promise.all([cluster.close(), browser.close()]));

  await cluster.run("run", "start", "small", "--title=SECRET", "--field=proposal=99");
  await shows(page.getByRole("note"), /Another proposal's run is going on.*proposals: 12\./);
  await cluster.run("run", "stop", "small");
  await shows(page.getByRole("note"), /^Live counts are shown only/);

  await press(page, "Start run");
  await page.getByRole("dialog").getByLabel("Title", { exact: true }).fill("mine");
  await press(page.getByRole("dialog"), "Start");
  await shows(coverageOf(page), /^Run 2.*[1-9][\d,]* counts/);
  assert.equal(await page.getByRole("note").count(), 0);

  for (const [name, expected] of Object.entries({ Runs: "mine", Orders: "mine", Health: "root" })) {
    await tab(page, name);
    await shows(page.locator("main"), expected);
    assert.doesNotMatch(await page.content(), /SECRET/);
    assert.doesNotMatch(await page.locator("main").innerText(), /NaN|undefined/);
  }
});
