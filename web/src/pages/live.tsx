import { Detector } from "../live/detector";
import { Maps } from "../live/maps";
import { Monitors } from "../live/monitors";
import type { CountedRegion } from "../live/region-counts";
import { Regions } from "../live/regions";
import { Spectrum } from "../live/spectrum";
import { Timeline } from "../live/timeline";
import { Toolbar } from "../live/toolbar";
import { Trends } from "../live/trends";
import type { Session } from "../model/session";
import { shortfallsOf } from "../model/shortfalls";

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

export function LivePage({ session, regions }: { session: Session; regions: CountedRegion[] }) {
  return (
    <>
      <Shortfalls session={session} />
      <main class="live">
        <Toolbar session={session} />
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
