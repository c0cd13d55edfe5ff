#include "pipeline/worker/worker_context.hpp"

#include <spdlog/spdlog.h>

#include <array>

namespace halvard::worker {
namespace {

/// For one source: the live settings and those of a replay.
constexpr ptrdiff_t kMaxTablesPerSource = 2;

}  // namespace

std::optional<Counts> add_part(std::optional<Counts> earlier, std::optional<Counts> part) {
  if (!earlier || !part) return part;
  return merge(std::array{std::move(*earlier), std::move(*part)});
}

std::optional<Counts> WorkerContext::fold(SourceIndex source, const Settings& settings,
                                          std::span<const PulseBlocks> blocks) {
  const auto found = std::ranges::find_if(tables_, [&](const Tables& tables) {
    return tables.source == source && tables.version == settings.version;
  });
  if (found != tables_.end()) {
    tables_.splice(tables_.begin(), tables_, found);
  } else {
    // Before any go, so that it takes over what it has in common with them.
    tables_.emplace_front(lasting_, source, settings);
    ptrdiff_t kept = 0;
    tables_.remove_if([&](const Tables& tables) {
      return tables.source == source && ++kept > kMaxTablesPerSource;
    });
  }
  std::optional<Counts> counts = tables_.front().folder.fold(blocks);
  if (!counts) spdlog::error("malformed events in {}", instrument.stream_of(source));
  return counts;
}

}  // namespace halvard::worker
