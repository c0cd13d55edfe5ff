import { Detector } from "../live/detector";
import { Monitors } from "../live/monitors";
import type { CountedRegion } from "../live/region-counts";
import { Regions } from "../live/regions";
import { Spectrum } from "../live/spectrum";
import { Timeline } from "../live/timeline";
import { Toolbar } from "../live/toolbar";
import { Trends } from "../live/trends";
import type { Session } from "../model/session";

export function LivePage({ session, regions }: { session: Session; regions: CountedRegion[] }) {
  return (
    <main class="live">
      <Toolbar session={session} />
      <Detector session={session} />
      <Spectrum session={session} />
      {regions.length > 0 && <Regions session={session} regions={regions} />}
      <Trends session={session} />
      <Monitors session={session} />
      <Timeline session={session} />
    </main>
  );
}
