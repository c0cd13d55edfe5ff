import { Curves } from "../live/curves";
import { Detector } from "../live/detector";
import { Maps } from "../live/maps";
import { Monitors } from "../live/monitors";
import type { CountedRegion } from "../live/region-counts";
import { Regions } from "../live/regions";
import { Spectrum } from "../live/spectrum";
import { Timeline } from "../live/timeline";
import { Toolbar } from "../live/toolbar";
import { Trends } from "../live/trends";
import { route } from "../model/route";
import type { Session } from "../model/session";
import { deletionOf, shortfallsOf } from "../model/shortfalls";

/** What is amiss with the run that is shown, or else with the one that is going on. */
function Shortfalls({ session }: { session: Session }) {
  const run = session.shownRun.record.value ?? session.state.value?.run;
  const sentences = run ? shortfallsOf(run) : [];
  if (!run || sentences.length === 0) return null;
  return (
    <p class="shortfalls warn" role="note">
      <b>Run {run.id}:</b> {sentences.join(" ")}
    </p>
  );
}

/** The bar above is of the run that is going on. */
function PastRun({ session }: { session: Session }) {
  const run = session.shownRun.record.value;
  if (run?.state !== "finished") return null;
  const recount = run.recount ? (run.recount.equal ? "equal" : "different") : "not done";
  return (
    <p class="past-run" aria-label="Shown run">
      <b>Showing run {run.id}</b> <bdi>{run.title}</bdi>{" "}
      <span class={[run.audit, recount].includes("different") ? "bad" : "muted"}>
        Audit: {run.audit}. Recount: {recount}. {deletionOf(run)}
      </span>
    </p>
  );
}

export function LivePage({ session, regions }: { session: Session; regions: CountedRegion[] }) {
  return (
    <>
      <PastRun session={session} />
      <Shortfalls session={session} />
      <main class="live">
        <Toolbar session={session} />
        {route.value.curve && <Curves session={session} histogram={route.value.curve} />}
        <Detector session={session} />
        <Spectrum session={session} />
        <Maps session={session} />
        {regions.length > 0 && <Regions session={session} regions={regions} />}
        <Trends session={session} />
        <Monitors session={session} />
        <Timeline session={session} />
      </main>
    </>
  );
}
