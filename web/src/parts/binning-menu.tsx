import type { Binning } from "../api/types";
import { plural } from "../model/format";
import { axesOf, quantityOf } from "../model/physics";
import { adjust, route } from "../model/route";
import type { Session } from "../model/session";
import { Menu } from "./controls";

function describeBinning(binning: Binning, newest: boolean): string {
  const { first_pulse, last_pulse } = binning;
  const each = axesOf(binning).map(
    (axis) => `${plural(axis.bins, "bin")} of ${quantityOf(axis).label}`,
  );
  const what = each.join(" by ") || "Image";
  // The newest may still be growing, and an open menu must not change.
  return `${what}, ${newest ? `from pulse ${first_pulse}` : `pulses ${first_pulse}–${last_pulse}`}`;
}

/** Chooses among the binnings that the histogram `name` has had in the run that is shown. */
export function BinningMenu({ session, name }: { session: Session; name: string | undefined }) {
  const all = session.binningsOf(name);
  if (all.length < 2) return null;
  const newest = all.at(-1)?.id;
  const choose = (id: number | undefined) => {
    const others = route.value.binnings?.filter((other) => all.every((one) => one.id !== other));
    const binnings = [...(others ?? []), ...(id === undefined || id === newest ? [] : [id])];
    adjust({ binnings: binnings.length > 0 ? binnings : undefined, range: undefined });
  };
  return (
    <Menu
      label="Binning"
      options={all.map((one) => [one.id, describeBinning(one, one.id === newest)])}
      value={session.earlierBinning(name)?.id ?? newest}
      onChange={choose}
    />
  );
}
