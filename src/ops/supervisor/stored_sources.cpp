#include "ops/supervisor/stored_sources.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "pipeline/ingest/state/state.hpp"
#include "storage/store/journal_file.hpp"

namespace halvard::cluster {
namespace {

std::map<std::string, std::string> sources_by_stream(const Facility& facility) {
  std::map<std::string, std::string> names;
  for (const Instrument& instrument : facility.instruments) {
    for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
      names[instrument.stream_of(source)] =
          fmt::format("{} of {}", instrument.sources[source].name, instrument.name);
    }
  }
  return names;
}

}  // namespace

StoredSources stored_sources(const Cluster& cluster) {
  const std::map<std::string, std::string> names = sources_by_stream(cluster.facility);
  const std::shared_ptr<store::FileSystem> files = store::local_file_system();
  StoredSources states;
  const auto read = [&](const store::Path& disk, const store::JournalFile& file) {
    const store::JournalScan scan = store::survey_file(*files, disk, file);
    for (const auto& [segment, places] : scan.contents) {
      if (!names.contains(segment.stream) || places.empty()) continue;
      const std::string& name = names.at(segment.stream);
      const store::Place last = std::ranges::max(places, {}, &store::Place::offset);
      StoredSource found{segment.epoch, last.offset, true};
      if (!found.supersedes(states[name])) continue;
      const auto entries = store::read_entries(*files, disk, file, segment, {&last, 1});
      const auto state =
          entries.empty() ? std::nullopt : decode<ingest::StreamState>(entries.front().state);
      found.is_readable = state.has_value();
      found.holds_nothing = state && (state->session.id == 0 || !state->session.ended.empty());
      found.is_dated = state && state->written.steady_ns != 0;
      states[name] = found;
    }
  };
  for (const Process& log : cluster.facility.processes("log")) {
    if (log.host != cluster.host) continue;
    const store::Path disk = cluster.data_of(log.address());
    try {
      for (const store::JournalFile& file : store::list_journal(*files, disk)) read(disk, file);
    } catch (const std::runtime_error& error) {
      // Other disks have the same streams.
      spdlog::warn("cannot read the sources' states in {}: {}", disk.string(), error.what());
    }
  }
  return states;
}

}  // namespace halvard::cluster
