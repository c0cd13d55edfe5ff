import { useLayoutEffect, useState } from "preact/hooks";
import type { Description, Run } from "../api/types";
import { saveTable } from "../model/downloads";
import { list, plural } from "../model/format";
import { addressOf, adjust, route } from "../model/route";
import { scansOf } from "../model/run-search";
import {
  positionsOf,
  signalsOf,
  useScan,
  type Position,
  type Scan,
  type ScanPoint,
  type Signal,
} from "../model/scan";
import {
  countsOf,
  countsPerCharge,
  lateEventsOf,
  masksOf,
  missedPulses,
  mixesBanks,
} from "../model/scan-rates";
import type { Session } from "../model/session";
import { Menu, Switch } from "../parts/controls";
import { Empty, Panel } from "../parts/panel";
import { Chart } from "../plot/chart";
import { THEME } from "../plot/theme";

const hasNoOneMask = ({ rates }: ScanPoint) => rates.mask === null;
const omissionsOf = ({ omissions }: Run) => omissions.reduce((sum, { count }) => sum + count, 0);

function saveScan(description: Description, scan: string, runs: ScanPoint[]): void {
  const positions = positionsOf(runs);
  const rateOf = countsPerCharge(runs, description);
  const masks = masksOf(runs);
  const marks: Record<string, (run: ScanPoint) => number | null> = {};
  const doubtOf = ({ exposure }: ScanPoint) => exposure.beam_doubt ?? 0;
  if (runs.some(doubtOf)) marks.beam_doubt = doubtOf;
  if (runs.some((run) => lateEventsOf(run) !== 0)) marks.late_events = lateEventsOf;
  const missed = missedPulses(runs);
  if (runs.some(missed)) marks.missed_pulses = missed;
  if (runs.some(omissionsOf)) marks.omissions = omissionsOf;
  if (masks.length > 1 || runs.some(hasNoOneMask))
    marks.mask = ({ rates: { mask } }) => (mask ? masks.indexOf(mask) : null);
  for (const { name, label, of } of signalsOf(runs)) {
    let free = label;
    while (free in marks) free += "_";
    marks[free] = (run) => of(run)?.value ?? null;
    marks[`${name}_error`] = (run) => of(run)?.error ?? null;
    if (runs.some((run) => of(run)?.out_of_date))
      marks[`${name}_out_of_date`] = (run) => Number(Boolean(of(run)?.out_of_date));
  }
  const rows = runs.map((run) => {
    const { value, error } = rateOf(run);
    const { counts, charge_uah } = run.exposure;
    const own = [counts, charge_uah, value, value && error];
    return [
      ...positions.map(({ of }) => of(run)),
      ...own,
      ...Object.values(marks).map((of) => of(run)),
    ];
  });
  const figures = ["counts", "charge_uah", "counts_per_uah", "error_per_uah"];
  const heading = [...positions.map(({ label }) => label), ...figures, ...Object.keys(marks)];
  saveTable([description.name, "scan", scan], [heading, ...rows]);
}

/** What this page last wrote as the address's `newest_scan`. */
let written: string | undefined;

/**
 * The scan to plot, given the listed runs once they are known. An open page moves on to each new
 * scan, but a link must not, so the address names that one too.
 */
export function useShownScan(runs: Run[] | undefined): string | undefined {
  const { scan, newest_scan: named } = route.value;
  const newest = scan === undefined && runs?.[0] ? scansOf(runs[0])[0] : undefined;
  useLayoutEffect(() => {
    if (!runs) return;
    const isKept = scan === undefined && ![undefined, written, newest].includes(named);
    written = isKept ? undefined : newest;
    if (named !== written) adjust({ scan: isKept ? named : scan, newest_scan: written });
  }, [runs === undefined, scan, named, newest]);
  return scan ?? newest;
}

/** What may keep the points from being compared. */
function Cautions({ found, description }: { found: Scan; description: Description }) {
  const { runs, stopping, lost } = found;
  const idsOf = (has: (run: ScanPoint) => unknown) => runs.filter(has).map(({ id }) => String(id));
  const late = idsOf(lateEventsOf);
  const maybeLate = idsOf((run) => lateEventsOf(run) === null);
  const [firstMask] = masksOf(runs);
  const remasked = idsOf(({ rates: { mask } }) => mask && mask !== firstMask);
  const cautions: [ids: (string | number)[], words: (ids: string) => string][] = [
    [
      idsOf(missedPulses(runs)),
      (ids) =>
        `A detector missed pulses of run ${ids}, so its counts are short. Its rate allows for that.`,
    ],
    [
      idsOf(hasNoOneMask),
      (ids) => `The mask changed during run ${ids}, or is not known, so its counts may be short.`,
    ],
    [remasked, (ids) => `Run ${ids} had another mask than the scan began with.`],
    [idsOf(omissionsOf), (ids) => `A source left input out of run ${ids}.`],
    [late, (ids) => `The late events of run ${ids} are left out.`],
    [maybeLate, (ids) => `Run ${ids} may have late events, which are left out.`],
    [stopping, (ids) => `Run ${ids} has ended, and is left out until it is finished.`],
    [lost, (ids) => `No archive has the record of run ${ids}, which may belong to it.`],
  ];
  return (
    <>
      {mixesBanks(runs, description) && <p class="warn">Its runs counted different banks.</p>}
      {cautions.map(
        ([ids, words]) => ids.length > 0 && <p class="warn">{words(list(ids.map(String)))}</p>,
      )}
    </>
  );
}

/** Gives whether `act` has been asked for and still waits to be `ready`, and how to ask. */
function useWhen(ready: boolean, act: () => void): [waiting: boolean, ask: () => void] {
  const [waiting, setWaiting] = useState(false);
  useLayoutEffect(() => {
    if (!waiting || !ready) return;
    act();
    setWaiting(false);
  }, [waiting, ready]);
  return [waiting, () => setWaiting(true)];
}

function PerSwitch({ perCharge }: { perCharge: boolean }) {
  return (
    <Switch
      label="Normalisation"
      options={[
        [false, "Counts"],
        [true, "Per µAh"],
      ]}
      value={perCharge}
      onChange={(chosen) => adjust({ scan_per: chosen ? "charge" : "run" })}
    />
  );
}

function SignalMenu({ signals, chosen }: { signals: Signal[]; chosen?: Signal }) {
  if (signals.length === 0) return null;
  return (
    <Menu
      label="Show"
      options={[["", "counts"], ...signals.map((one): [string, string] => [one.name, one.label])]}
      value={chosen?.name ?? ""}
      onChange={(signal) => adjust({ signal: signal || undefined })}
    />
  );
}

function OutOfDate({ runs, signal }: { runs: Run[]; signal?: Signal }) {
  const ids = runs.filter((run) => signal?.of(run)?.out_of_date).map(({ id }) => String(id));
  return ids.length > 0 ? <p class="warn">The result of run {list(ids)} is out of date.</p> : null;
}

/** A point's published number, or else its counts or rate. */
function heightOf(
  runs: ScanPoint[],
  description: Description,
  perCharge: boolean,
  chosen?: Signal,
) {
  if (!chosen) return perCharge ? countsPerCharge(runs, description) : countsOf;
  return (run: Run) => ({ value: chosen.of(run)?.value ?? null, bar: chosen.of(run)?.error ?? 0 });
}

function pointsOf(runs: ScanPoint[], height: ReturnType<typeof heightOf>, position?: Position) {
  return runs
    .flatMap((run) => {
      const x = position?.of(run) ?? null;
      const signal = height(run);
      return x === null || signal.value === null ? [] : [{ run, x, ...signal }];
    })
    .sort((a, b) => a.x - b.x);
}

function addressOfSum(scan: string): string {
  return addressOf({ ...route.value, tab: "live", sum: `scan:${scan}`, run: undefined });
}

/** The counts of a scan's runs against a motor, or against any other sensor or field. */
export function ScanPanel({ session, scan }: { session: Session; scan: string }) {
  const { description } = session;
  const found = useScan(description.name, scan);
  const { runs, whole, error } = found;
  const [saving, save] = useWhen(whole, () => saveScan(description, scan, runs));
  const { scan_per: per } = route.value;
  const perCharge = per ? per === "charge" : runs.some((run) => run.exposure.charge_uah > 0);
  const positions = positionsOf(runs);
  const position = positions.find(({ key }) => key === route.value.motor) ?? positions[0];
  const signals = signalsOf(runs);
  const chosen = signals.find(({ name }) => name === route.value.signal);
  const height = heightOf(runs, description, perCharge, chosen);
  const points = pointsOf(runs, height, position);
  const shown = new Set(points.map(({ run }) => run));
  const unknown = runs.filter((run) => !shown.has(run)).map(({ id }) => String(id));
  const [low, high] = [points[0]?.x ?? 0, points.at(-1)?.x ?? 0];
  const margin = (high - low) / 20 || 1;
  const label = chosen?.label ?? (perCharge ? "Counts per µAh" : "Counts");
  const curve = {
    x: points.map(({ x }) => x),
    y: points.map(({ value }) => value),
    errors: points.map((point) => point.bar),
  };
  const controls = (
    <>
      <Menu
        label="Against"
        options={positions.map((one) => [one.key, one.label])}
        value={position?.key}
        onChange={(motor) => adjust({ motor })}
      />
      <SignalMenu signals={signals} chosen={chosen} />
      {!chosen && <PerSwitch perCharge={perCharge} />}
      <a href={addressOfSum(scan)}>Show its sum</a>
      <span class="downloads">
        <button disabled={saving} onClick={save}>
          CSV
        </button>
      </span>
    </>
  );
  return (
    <Panel title="Scan" shown={scan} class="scan" controls={controls}>
      {points.length === 0 ? (
        <Empty>No point can be shown yet.</Empty>
      ) : (
        <Chart
          traces={[{ label, colour: THEME.accent, curve }]}
          style="points"
          x={{ label: position?.label, range: [low - margin, high + margin] }}
          y={{ label, fromZero: !chosen }}
        />
      )}
      <p class="muted">
        <bdi>{scan}</bdi> has {plural(runs.length, "finished run")}
        {whole ? "." : " so far, and is still being read."}
        {saving && " The download waits for the rest."}
      </p>
      {unknown.length > 0 && (
        <p class="warn">
          The position or the {chosen ? "result" : "rate"} of run {list(unknown)} is not known.
        </p>
      )}
      <OutOfDate runs={runs} signal={chosen} />
      <Cautions found={found} description={description} />
      {error && <p class="bad">{error}</p>}
    </Panel>
  );
}
