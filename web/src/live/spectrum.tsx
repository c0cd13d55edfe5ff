import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Picture } from "../api/decode";
import type { Axis, Bank, Histogram, View } from "../api/types";
import { ofRun, saveHistogram } from "../model/downloads";
import { caveatsOver, withCaveats } from "../model/extent";
import { usePicture, usePictures, useShownBinning, type Loading } from "../model/hooks";
import { useMaskCaveats } from "../model/other-masks";
import {
  axesOf,
  binsWithin,
  countsUnit,
  edge,
  titleOf,
  toSpectrum,
  whyNoRate,
} from "../model/physics";
import { adjust, route } from "../model/route";
import type { Session } from "../model/session";
import { zoomedBins } from "../model/zoom";
import { BinningMenu } from "../parts/binning-menu";
import { CompareField } from "../parts/compare-field";
import { Menu, named, ScaleSwitch, Tick } from "../parts/controls";
import { Coverage, Empty, Panel, type Downloads } from "../parts/panel";
import { Chart, Legend, type ChartProps } from "../plot/chart";
import { seriesColour, THEME } from "../plot/theme";
import { CurvePlot, useCurve } from "./curve-plot";

/** A longer spectrum is shown with neighbouring bins together, until it is zoomed. */
export const MAX_POINTS = 2048;

interface PlotProps {
  loading: Loading<Picture> & { banks: Bank[] };
  label?: string;
  /** They are laid over it. */
  others?: (Loading<Picture> & { label: string; caveats?: string[] })[];
  colour: string;
  log?: boolean;
  onZoom?: ChartProps["onZoom"];
}

export function SpectrumPlot({ loading: { value: picture, error, banks }, ...look }: PlotProps) {
  const { per } = route.value;
  const { others = [] } = look;
  const traces = useMemo(() => {
    const curve = picture && toSpectrum(picture, banks, per);
    if (!curve) return [];
    const overlaid = others.map((other, index) => {
      const its = other.value && toSpectrum(other.value, banks, per);
      const fits = its?.x.length === curve.x.length && its.x.every((x, at) => x === curve.x[at]);
      const caveats = other.value ? caveatsOver(picture, other.value, per) : [];
      const name = withCaveats(other.label, [...caveats, ...(other.caveats ?? [])]);
      const cause =
        other.error ?? (other.value && (its ? "It has other bins." : whyNoRate(other.value)));
      return {
        label: fits || !cause ? name : `${other.label}: ${cause}`,
        colour: seriesColour(index),
        curve: fits ? its : { ...curve, y: curve.y.map(() => null) },
      };
    });
    return [{ label: look.label ?? "", colour: look.colour, curve }, ...overlaid];
  }, [
    picture,
    per,
    look.colour,
    ...others.flatMap((one) => [one.value, one.error, String(one.caveats)]),
  ]);
  const axis = picture?.histogram.axis;
  const tile = picture?.tiles[0];
  if (!axis || !tile) return <Empty>{error}</Empty>;
  if (traces.length === 0) return <Empty>{whyNoRate(picture)}</Empty>;
  const range: [number, number] = [edge(axis, tile.x), edge(axis, tile.x + tile.width)];
  return (
    <>
      <Legend traces={traces} />
      <Chart
        traces={traces}
        style="steps"
        x={{ label: titleOf(axis), range, log: axis.logarithmic }}
        y={{ label: `${countsUnit(per)} per bin`, log: look.log, fromZero: true }}
        onZoom={look.onZoom}
      />
    </>
  );
}

interface Watching {
  /** They are laid over it, and go into its download. */
  runs?: number[];
  /** That of its panel, if the plot zooms by itself. */
  subject?: string;
}

/** Watches a histogram as one spectrum, and offers it for download. */
export function useSpectrum(session: Session, view: View | null, { runs, subject }: Watching) {
  const { name } = session.description;
  const { banks } = session.makeup;
  // Banks that were live for different pulses must be divided before they are added.
  const [unlike, setUnlike] = useState(false);
  const rows = unlike && route.value.per !== undefined && !view?.bank ? banks.length : 1;
  const whole = view && { ...view, ...session.viewOf(view.histogram), rows };
  const zooms = subject !== undefined;
  const histogram = session.histograms.value?.find((one) => one.name === view?.histogram);
  const axis = useShownBinning(session, zooms ? histogram : undefined)?.axis;
  const part = whole && zooms ? zoomedBins(subject, whole, axis) : {};
  const loading = usePicture(session, whole && { ...whole, ...part, columns: MAX_POINTS });
  let downloads: Downloads | undefined;
  const picture = loading.value;
  useLayoutEffect(() => {
    if (picture) setUnlike(picture.divisors !== null && picture.histogram.groups_per_bank > 0);
  }, [picture]);
  if (whole && picture) {
    downloads = {
      name: [name, whole.histogram, ...(whole.bank === undefined ? [] : [whole.bank])],
      extent: () => picture,
      counted: picture,
      saveCsv: () => saveHistogram(name, whole, route.value.per, { runs }),
    };
  }
  return { loading: { ...loading, banks }, downloads };
}

/** The histogram of the spectrum panel: the one chosen, or else the first that has an axis. */
export function chosenSpectrum(session: Session): (Histogram & { axis: Axis }) | undefined {
  const spectra = spectraOf(session);
  return spectra.find((histogram) => histogram.name === route.value.spectrum) ?? spectra[0];
}

function spectraOf(session: Session) {
  return (session.histograms.value ?? []).filter(
    (histogram): histogram is Histogram & { axis: Axis } =>
      axesOf(histogram).length === 1 && histogram.monitor === null,
  );
}

/** Whose events a view of the histogram shows, in words. */
export function pixelsOf({ monitor, region_pixels, banks }: Histogram, bank?: string): string {
  if (region_pixels > 0) return "a region";
  return monitor ?? bank ?? (banks.join(", ") || "all banks");
}

function useOtherRuns(session: Session, view: View | null, histogram: Histogram | undefined) {
  const { compare = [], per } = route.value;
  const byBank = per !== undefined && !view?.bank && histogram?.groups_per_bank;
  const shape = { columns: MAX_POINTS, rows: byBank ? session.makeup.banks.length : 1 };
  const whole = view && { ...view, ...session.viewOf(view.histogram), ...shape };
  const views = whole ? compare.map((run) => ofRun(whole, run)) : [];
  const caveats = useMaskCaveats(session, whole, compare);
  return usePictures(session, views).map((one, at) => ({
    ...one,
    label: `Run ${compare[at]}`,
    caveats: caveats[at],
  }));
}

/** The view less the first of the other runs, if that is chosen. Raw counts have no difference. */
function useDifference(session: Session, view: View | null) {
  const { per, compare = [], subtract } = route.value;
  const less = subtract && per !== undefined ? compare[0] : undefined;
  const whole =
    view && per && less
      ? { ...view, ...session.viewOf(view.histogram), curve: { background: less, per } }
      : null;
  return { less, difference: useCurve(session, whole, { word: `less-run-${less}` }) };
}

export function Spectrum({ session }: { session: Session }) {
  const { per, compare = [], counts = "linear" } = route.value;
  const histogram = chosenSpectrum(session);
  // The zoom of a spectrum that the sum lacks is not for the one that stands in.
  const { spectrum: wanted = histogram?.name } = route.value;
  const range = wanted === histogram?.name ? route.value.range : undefined;
  const bank = histogram?.groups_per_bank ? route.value.bank : undefined;
  const axis = useShownBinning(session, histogram)?.axis ?? undefined;
  const part = axis && range && binsWithin(axis, range);
  const view = histogram && (part || !range) ? { histogram: histogram.name, bank, ...part } : null;
  const { less, difference } = useDifference(session, view);
  const subtracting = less !== undefined;
  const others = useOtherRuns(session, subtracting ? null : view, histogram);
  const overlaid = compare.filter(
    (_, at) => JSON.stringify(others[at]?.value?.histogram.axis) === JSON.stringify(axis),
  );
  const { loading, downloads } = useSpectrum(session, subtracting ? null : view, {
    runs: overlaid,
  });
  const binning = useRef(histogram?.id);
  useLayoutEffect(() => {
    const rebinned = binning.current !== undefined && binning.current !== histogram?.id;
    if (rebinned && part && part.width <= 2) adjust({ range: undefined });
    binning.current = histogram?.id;
  }, [histogram?.id]);
  const onZoom = (chosen?: [number, number]) =>
    adjust({ spectrum: histogram?.name, range: chosen });
  const onSubtract = (subtract?: true) => adjust({ subtract, per: per ?? "charge" });
  const look = { log: counts === "log", onZoom };
  const controls = histogram && (
    <>
      <Menu
        label="Histogram"
        options={named(spectraOf(session))}
        value={histogram.name}
        onChange={(spectrum) => adjust({ spectrum, range: undefined })}
      />
      <BinningMenu session={session} name={histogram.name} />
      <ScaleSwitch value={counts} onChange={(scale) => adjust({ counts: scale })} />
      <CompareField />
      {compare.length > 0 && <Tick label="Subtract" value={subtracting} onChange={onSubtract} />}
      {range && <button onClick={() => adjust({ range: undefined })}>Zoom out</button>}
      <span class="muted">{pixelsOf(histogram, bank) + (less ? ` · less run ${less}` : "")}</span>
    </>
  );
  if (subtracting) {
    return (
      <Panel title="Spectrum" controls={controls} downloads={difference.downloads}>
        <CurvePlot curves={difference.curves} {...look} />
      </Panel>
    );
  }
  return (
    <Panel title="Spectrum" controls={controls} downloads={downloads}>
      {session.histograms.value && !histogram ? (
        <Empty>There is no spectrum. Add one under Setup.</Empty>
      ) : (
        <SpectrumPlot {...{ loading, others, ...look }} colour={THEME.accent} label="Shown" />
      )}
      <footer>
        <Coverage picture={loading.value} />
      </footer>
    </Panel>
  );
}
