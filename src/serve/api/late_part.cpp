#include "serve/api/late_part.hpp"

#include "pipeline/frames/late_events.hpp"
#include "serve/api/json_object.hpp"

namespace halvard::gateway {

void describe_late(const Instrument& instrument, const RunSummary& run, const LatePart& part,
                   Json& described) {
  Json sources = Json::object();
  uint64_t uncounted = 0;
  uint64_t events = 0;
  uint64_t counts = 0;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    const SourceSpec& spec = instrument.sources[source];
    const KnownLate known(run, part, source);
    const uint64_t own = known.events;
    if (own == 0) continue;
    const Tallies& tallies = part.of(source).tallies;
    described["sources"][spec.name]["late"] = own;
    sources[spec.name] = json_object({{"events", tallies.saved},
                                      {"counts", tallies.counted()},
                                      {"vetoed", tallies.vetoed},
                                      {"masked", tallies.masked},
                                      {"unknown", tallies.unknown},
                                      {"undeclared", tallies.undeclared},
                                      {"not_live", tallies.not_live},
                                      {"out_of_band", tallies.all_out_of_band()}});
    uncounted += own - tallies.saved + known.unbinned;
    events += tallies.saved;
    if (spec.kind == SourceKind::kDetector) counts += tallies.counted();
  }
  described["late"] = json_object({{"events", events},
                                   {"counts", counts},
                                   {"uncounted", uncounted},
                                   {"sources", std::move(sources)}});
}

}  // namespace halvard::gateway
