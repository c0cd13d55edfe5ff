import { Curves } from "../live/curves";
import { Detector } from "../live/detector";
import { Maps } from "../live/maps";
import { Monitors } from "../live/monitors";
import type { CountedRegion } from "../live/region-counts";
import { Regions } from "../live/regions";
import { Results } from "../live/results";
import { Spectrum } from "../live/spectrum";
import { Timeline } from "../live/timeline";
import { Toolbar } from "../live/toolbar";
import { Trends } from "../live/trends";
import { list } from "../model/format";
import { route } from "../model/route";
import type { Session } from "../model/session";
import { deletionOf, holdsOf, shortfallsOf, stateOf } from "../model/shortfalls";
import { Reductions } from "../parts/panel";

const NONE = [] as const;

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
  if (!run || run.id === session.state.value?.run?.id) return null;
  const recount = run.recount ? (run.recount.equal ? "equal" : "different") : "not done";
  const awaited = list(session.awaitedBy(run));
  let verdict = `Audit: ${run.audit}. Recount: ${recount}.`;
  if (run.state !== "finished")
    verdict = `It is ${stateOf(run)}${awaited && `, and waits for ${awaited}`}.`;
  if (run.cancelled) verdict = "It was cancelled before it began.";
  return (
    <p class="past-run" aria-label="Shown run">
      <b>Showing run {run.id}</b> <bdi>{run.title}</bdi>{" "}
      <span class={[run.audit, recount].includes("different") ? "bad" : "muted"}>
        {[verdict, ...holdsOf(run), ...deletionOf(run)].join(" ")}
      </span>
    </p>
  );
}

/** A run keeps its own histograms, so those that were added since, or chosen, may not be there. */
function Lacking({ session }: { session: Session }) {
  const run = session.shownRun.record.value;
  if (run?.state !== "finished" || run.histograms.length === 0) return null;
  const isLacking = (name: string) => !session.histograms.value?.some((one) => one.name === name);
  const present = session.state.value?.histograms.map(({ name }) => name) ?? [];
  const { image, spectrum, map, monitor } = route.value;
  const chosen = [image, spectrum, map, monitor].filter((name) => name !== undefined);
  const [added, lacking] = [present, [...new Set([...present, ...chosen])]].map((names) =>
    list(names.filter(isLacking)),
  );
  if (!lacking) return null;
  return (
    <p class="past-run muted" aria-label="Other histograms">
      Run {run.id} has no histogram named {lacking}.
      {added && ` To see ${added}, show the last seconds or a new run, or reduce this one again.`}
    </p>
  );
}

export function LivePage({ session, regions }: { session: Session; regions: CountedRegion[] }) {
  return (
    <Reductions.Provider value={session.shownRun.record.value?.reductions ?? NONE}>
      <PastRun session={session} />
      <Lacking session={session} />
      <Shortfalls session={session} />
      <main class="live">
        <Toolbar session={session} />
        {route.value.curve && <Curves session={session} histogram={route.value.curve} />}
        <Results session={session} />
        <Detector session={session} />
        <Spectrum session={session} />
        <Maps session={session} />
        {regions.length > 0 && <Regions session={session} regions={regions} />}
        <Trends session={session} />
        <Monitors session={session} />
        <Timeline session={session} />
      </main>
    </Reductions.Provider>
  );
}
