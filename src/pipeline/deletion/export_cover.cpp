#include "pipeline/deletion/export_cover.hpp"

#include <set>

#include "base/levels.hpp"

namespace halvard::deletion {
namespace {

using catalogue::Manifest;

std::pair<std::string, uint64_t> file_of(const Manifest& manifest) {
  return {manifest.path, manifest.checksum};
}

bool has_totals_events(const Instrument& instrument, const RunSummary& run, const Manifest& file) {
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].has_events() &&
        file.of(source).events != run.exposure.tallies_of(source).saved) {
      return false;
    }
  }
  return true;
}

}  // namespace

ExportCover cover_of(const Instrument& instrument, const RunSummary& run,
                     const catalogue::Record& record) {
  ExportCover cover;
  std::vector<const Manifest*> files;
  for (const auto slot : catalogue::Record::kManifests) {
    const std::optional<Manifest>& file = record.*slot;
    if (!file || file->landmark.offset != run.totals_at) continue;
    files.push_back(&*file);
    const bool has_all_kinds =
        slot == &catalogue::Record::exported || slot == &catalogue::Record::exported_by_hand;
    if (cover.on_time || !has_all_kinds || !has_totals_events(instrument, run, *file)) continue;
    cover.on_time = true;
    cover.files.push_back(*file);
  }
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (!instrument.sources[source].has_events()) continue;
    const auto accounted = [source](const Manifest* file) {
      return file->of(source).late + file->of(source).late_deleted;
    };
    const auto best = std::ranges::max_element(files, {}, accounted);
    const uint64_t filed = best == files.end() ? 0 : accounted(*best);
    if (filed > 0 && std::ranges::count(cover.files, file_of(**best), file_of) == 0)
      cover.files.push_back(**best);
    const KnownLate known(run, record.late, source);
    const uint64_t lacking = known.events - std::min(known.events, filed);
    cover.late_lacking += lacking;
    if (lacking > 0) cover.unfiled.emplace(source, known);
    if (known.unbinned > 0) cover.unbinned[source] = known.unbinned;
    cover.reach[source] = filed > 0 && lacking == 0 ? (*best)->of(source).reach : known.reach;
  }
  return cover;
}

ExportCover checked_cover_of(const Instrument& instrument, const RunSummary& run,
                             catalogue::Record record,
                             const std::function<bool(const Manifest&)>& is_intact) {
  std::set<std::pair<std::string, uint64_t>> asked;
  while (true) {
    ExportCover cover = cover_of(instrument, run, record);
    const auto bad = std::ranges::find_if(cover.files, [&](const Manifest& file) {
      return asked.insert(file_of(file)).second && !is_intact(file);
    });
    if (bad == cover.files.end()) return cover;
    for (const auto slot : catalogue::Record::kManifests) {
      std::optional<Manifest>& file = record.*slot;
      if (file && file_of(*file) == file_of(*bad)) file.reset();
    }
  }
}

archive::LateBound late_bound(const Instrument& instrument, const RunPlan& plan,
                              const ExportCover& cover, const LateBacklog& uncounted) {
  archive::LateBound bound{.from = plan.begin};
  for (auto [source, reach] : cover.reach) {
    if (cover.unbinned.contains(source)) continue;
    reach.came_before = std::min(reach.came_before, uncounted.first_of(source));
    if (reach == LateReach()) continue;
    bound.reach[instrument.stream_of(source)] = reach;
    if (!cover.unfiled.contains(source) || known_level() < kLevel4) continue;
    const KnownLate& known = cover.unfiled.at(source);
    const uint64_t taken = known.events - (reach == known.reach ? 0 : known.awaited);
    if (taken > 0) bound.unfiled[instrument.stream_of(source)] = taken;
  }
  return bound;
}

}  // namespace halvard::deletion
