#include "pipeline/deletion/export_cover.hpp"

namespace halvard::deletion {

ExportCover cover_of(const Instrument& instrument, const RunSummary& run,
                     const catalogue::Record& record) {
  const auto of_this_run = [&run](const std::optional<catalogue::Manifest>& manifest) {
    return manifest && manifest->landmark.offset == run.totals_at ? manifest : std::nullopt;
  };
  const std::optional<catalogue::Manifest> whole = of_this_run(record.exported);
  const std::optional<catalogue::Manifest> supplement = of_this_run(record.supplement);
  // 14da856 left only a note. Its file had the totals' events, and late ones of no known number.
  ExportCover cover{.on_time = record.exported ? whole.has_value()
                                               : record.notes.contains(catalogue::kExportNote)};
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (!instrument.sources[source].has_events()) continue;
    if (whole && whole->of(source).events != run.exposure.tallies_of(source).saved)
      cover.on_time = false;
    const auto accounted = [](const catalogue::ExportedSource& one) {
      return one.late + one.late_deleted;
    };
    const catalogue::ExportedSource filed = std::ranges::max(
        whole ? whole->of(source) : catalogue::ExportedSource(),
        supplement ? supplement->of(source) : catalogue::ExportedSource(), {}, accounted);
    const KnownLate known(run, record.late, source);
    const uint64_t lacking = known.events - std::min(known.events, accounted(filed));
    cover.late_lacking += lacking;
    cover.reach[source] = lacking > 0 ? known.reach : filed.reach;
  }
  return cover;
}

archive::LateBound late_bound(const Instrument& instrument, const RunPlan& plan,
                              const ExportCover& cover, const LateBacklog& uncounted) {
  archive::LateBound bound{.from = plan.begin};
  for (auto [source, reach] : cover.reach) {
    reach.came_before = std::min(reach.came_before, uncounted.first_of(source));
    if (reach != LateReach()) bound.reach[instrument.stream_of(source)] = reach;
  }
  return bound;
}

}  // namespace halvard::deletion
