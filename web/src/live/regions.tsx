import { useState } from "preact/hooks";
import { saveTable } from "../model/downloads";
import { extentOf, fileWords } from "../model/extent";
import { plural, withUnit } from "../model/format";
import type { Slot } from "../model/history";
import { countsUnit, divisor, monitorOf, MOST_BEAM_DOUBT } from "../model/physics";
import { adjust, route, type Region } from "../model/route";
import { errorOfRatio, Grouping, type Measure } from "../model/series";
import type { Session } from "../model/session";
import { subjectOf } from "../model/zoom";
import { HistogramDialog } from "../pages/histogram-dialog";
import { BinningMenu } from "../parts/binning-menu";
import { Dialog, Menu, named, NEEDS_STEER, Switch } from "../parts/controls";
import { Coverage, Empty, Panel, type Downloads } from "../parts/panel";
import { Chart, type ChartProps } from "../plot/chart";
import { regionName, seriesColour } from "../plot/theme";
import { countIn, type CountedRegion } from "./region-counts";
import { chosenSpectrum, SpectrumPlot, useSpectrum } from "./spectrum";
import { spanSeconds } from "./trends";

interface Props {
  session: Session;
  regions: CountedRegion[];
}

function changeRegion(index: number, change: (region: Region) => Region[]): void {
  const regions = route.value.regions?.flatMap((r) => (r.index === index ? change(r) : [r]));
  adjust({ regions: regions?.length ? regions : undefined });
}

/** A region's counts over the time, charge or monitor counts of the same windows. */
function rateOf(region: CountedRegion): Measure {
  const { per } = route.value;
  const monitor = monitorOf(per);
  return (slot) => {
    const amount = countIn(region, slot);
    if (amount === null || slot.standing === "partial") return null;
    if (monitor !== undefined && slot.absent.includes(monitor)) return null;
    if (per === undefined) return { amount, over: slot.countingSeconds };
    const doubt = (monitor === undefined ? slot.beamDoubt : slot.monitorDoubt) ?? 0;
    return doubt > MOST_BEAM_DOUBT ? null : { amount, over: divisor(per, slot), doubt };
  };
}

const counted = (regions: CountedRegion[], slots: Slot[]) =>
  slots.filter((slot) => regions.some(({ counts }) => counts.in(slot) !== null));

function saveCounts({ session, regions }: Props): void {
  const { name, sensors } = session.description;
  const { per } = route.value;
  const columnOf = ({ index }: Region) => `region_${regionName(index)}`;
  const normalised = per === undefined ? [] : regions;
  const heading = [
    ...["time_s", "first_pulse", "seconds", "charge_uah"],
    ...regions.map(columnOf),
    ...sensors.map((sensor) => withUnit(sensor.name, sensor.unit)),
    ...["last_pulse", "run"],
    ...normalised.flatMap((region) =>
      ["normalised", "normalised_error"].map((what) =>
        withUnit(`${columnOf(region)}_${what}`, countsUnit(per)),
      ),
    ),
  ];
  const slots = counted(regions, session.slots);
  const rows = slots.map((slot) => [
    ...[slot.time, slot.first, slot.countingSeconds, slot.charge_uah],
    ...regions.map((region) => countIn(region, slot)),
    ...[...slot.sensors, slot.last, slot.run],
    ...normalised.flatMap((region) => {
      const part = rateOf(region)(slot);
      return part?.over
        ? [part.amount / part.over, errorOfRatio(part.amount, part.over, part.doubt)]
        : [null, null];
    }),
  ]);
  saveTable([name, "regions", fileWords(extentOf(slots))], [heading, ...rows]);
}

function downloadsOf(props: Props, grouping: Grouping): Downloads {
  return {
    name: [props.session.description.name, "regions"],
    extent: () => extentOf(counted(props.regions, grouping.slots)),
    saveCsv: () => saveCounts(props),
  };
}

function RegionChart(props: Props & { grouping: Grouping } & Pick<ChartProps, "style" | "x">) {
  const { per } = route.value;
  const traces = props.regions.map((region) => ({
    label: regionName(region.index),
    colour: seriesColour(region.index),
    curve: props.grouping.curve(rateOf(region)),
  }));
  const y = { label: per ? countsUnit(per) : "counts / s", fromZero: props.style === "line" };
  // The newest window or two are often partial for a moment.
  const open = props.session.openWindows().length;
  return (
    <>
      <div class="legend">
        {props.regions.map(({ index, shape, counts }) => (
          <span style={{ color: seriesColour(index) }}>
            {regionName(index)}:{" "}
            {counts.error ?? `${plural(counts.pixels ?? 0, "pixel")} of ${shape.bank}`}
          </span>
        ))}
        {open > 2 && <span class="warn">{plural(open, "partial window")} left out</span>}
      </div>
      <Chart traces={traces} style={props.style} x={props.x} y={y} />
    </>
  );
}

function AgainstTime({ session, regions }: Props) {
  const grouping = Grouping.byTime(session.span(spanSeconds()), spanSeconds());
  const x = { range: grouping.range, time: true };
  return (
    <Panel title="Regions against time" downloads={downloadsOf({ session, regions }, grouping)}>
      <RegionChart {...{ session, regions, grouping }} style="line" x={x} />
    </Panel>
  );
}

function AgainstSensor({ session, regions }: Props) {
  const { sensors } = session.description;
  const sensor = sensors.find(({ name }) => name === route.value.against) ?? sensors[0];
  if (!sensor) return null;
  const slots = counted(regions, session.slotsAtLeisure);
  const grouping = Grouping.bySensor(slots, sensors.indexOf(sensor));
  const x = { range: grouping.range, label: withUnit(sensor.name, sensor.unit) };
  const menu = (
    <Menu
      label="Sensor"
      options={named(sensors)}
      value={sensor.name}
      onChange={(against) => adjust({ against })}
    />
  );
  return (
    <Panel
      title="Against a sensor"
      controls={menu}
      downloads={downloadsOf({ session, regions }, grouping)}
    >
      <RegionChart {...{ session, regions, grouping }} style="points" x={x} />
    </Panel>
  );
}

type Question = "spectrum" | "mask" | "remove";

function RegionDialog(props: {
  session: Session;
  region: Region;
  question: Question;
  onClose: () => void;
}) {
  const { session, region, question, onClose } = props;
  const { index, shape, histogram = "" } = region;
  const letter = regionName(index);
  // The dialog keeps its histogram, so that it cannot remove one that took the name meanwhile.
  const [id] = useState(
    session.state.value?.histograms.find(({ name }) => name === histogram)?.id ?? 0,
  );
  if (question === "spectrum") {
    const name = `region_${letter.toLowerCase()}_${Math.random().toString(36).slice(2, 6)}`;
    const onSaved = (saved: string) => changeRegion(index, (r) => [{ ...r, histogram: saved }]);
    const start = { name, axis: chosenSpectrum(session)?.axis };
    return <HistogramDialog {...{ session, start, onSaved, onClose }} region={shape} />;
  }
  if (question === "mask") {
    const { mask = [], mask_version: if_version = 0 } = session.state.value ?? {};
    const apply = () =>
      session.command(
        { command: "set_mask", mask, shapes: [shape], if_version },
        "The mask changes",
      );
    return (
      <Dialog title={`Mask region ${letter}?`} action="Mask" onSubmit={apply} onClose={onClose}>
        <p>
          Its pixels stop counting in every histogram, for everyone. Their events are still saved.
        </p>
      </Dialog>
    );
  }
  const remove = async () => {
    const command = { command: "remove_histogram", name: histogram, if_version: id } as const;
    const removed = await session.command(command, `The histogram ${histogram} ends`);
    if (removed) changeRegion(index, () => []);
    return removed;
  };
  return (
    <Dialog title={`Remove region ${letter}?`} action="Remove" onSubmit={remove} onClose={onClose}>
      <p>Its spectrum, {histogram}, stops counting too.</p>
    </Dialog>
  );
}

function OneRegion({ session, regions }: Props) {
  const [question, setQuestion] = useState<Question | null>(null);
  const region = regions.find(({ index }) => index === route.value.region) ?? regions.at(-1);
  const recorded = session.histograms.value?.find(({ name }) => name === region?.histogram);
  const { loading, downloads } = useSpectrum(
    session,
    recorded ? { histogram: recorded.name } : null,
    { subject: subjectOf("Region", recorded?.name) },
  );
  if (!region) return null;
  const ordered = session.state.value?.histograms.some(({ name }) => name === region.histogram);
  const steers = session.may("steer");
  const steering = { disabled: !steers, title: steers ? undefined : NEEDS_STEER };
  const remove = () =>
    ordered && steers ? setQuestion("remove") : changeRegion(region.index, () => []);
  const controls = (
    <>
      <Switch
        label="Region"
        options={regions.map(({ index }) => [index, regionName(index)])}
        value={region.index}
        onChange={(index) => adjust({ region: index })}
      />
      <BinningMenu session={session} name={recorded?.name} />
      <button {...steering} onClick={() => setQuestion("mask")}>
        Mask
      </button>
      <button onClick={remove}>Remove</button>
    </>
  );
  return (
    <Panel title="Region" shown={recorded?.name} controls={controls} downloads={downloads}>
      {recorded ? (
        <SpectrumPlot loading={loading} colour={seriesColour(region.index)} />
      ) : (
        <Empty>
          {ordered ? (
            `Its spectrum, ${region.histogram}, begins after these pulses.`
          ) : (
            <button {...steering} onClick={() => setQuestion("spectrum")}>
              Record its spectrum
            </button>
          )}
        </Empty>
      )}
      <footer>
        <Coverage picture={loading.value} />
      </footer>
      {question && (
        <RegionDialog {...{ session, region, question }} onClose={() => setQuestion(null)} />
      )}
    </Panel>
  );
}

export function Regions(props: Props) {
  return (
    <div class="regions">
      <AgainstTime {...props} />
      <AgainstSensor {...props} />
      <OneRegion {...props} />
    </div>
  );
}
