#include "pipeline/catalogue/results.hpp"

#include "base/error.hpp"

namespace halvard::catalogue {
namespace {

constexpr size_t kRecentResultChanges = 8;
/// For an entry's branches, and its frame in the log.
constexpr uint64_t kBytesBesideRecord = 512;

void check_room(const RunResults& results, const ResultChange& change, uint64_t bytes) {
  if (results.by_name.size() >= kMaxResults && !results.by_name.contains(change.name))
    throw Error("a run has at most {} results; withdraw one, or publish a table", kMaxResults);
  const uint64_t most = change.is_run_finished ? kMaxResultBytes : kMaxResultBytes / 4 * 3;
  if (results.stored_bytes + bytes <= most) return;
  throw Error("its results have taken their {} MiB, with the versions that were replaced{}",
              most >> 20, change.is_run_finished ? "" : "; there is room again once it finishes");
}

}  // namespace

uint64_t version_of(const RunResults& results, const std::string& name) {
  return results.by_name.contains(name) ? results.by_name.at(name).version : 0;
}

std::optional<uint64_t> version_made_by(const RunResults& results, uint64_t id) {
  const auto found = std::ranges::find(results.recent, id, &std::pair<uint64_t, uint64_t>::first);
  return found != results.recent.end() ? std::optional(found->second) : std::nullopt;
}

bool change_result(Record& record, const ResultChange& change, Offset at) {
  RunResults& results = record.results;
  const uint64_t before = version_of(results, change.name);
  if (version_made_by(results, change.id) || change.if_version.value_or(before) != before)
    return false;
  const uint64_t bytes = change.body_bytes + encode(record).size() + kBytesBesideRecord;
  if (change.result) {
    check_room(results, change, bytes);
    Result& result = results.by_name[change.name] = *change.result;
    result.version = (before > 0 ? before : results.withdrawn) + 1;
    if (result.kind != Result::Kind::kNumber) result.at = at;
  } else {
    if (results.by_name.erase(change.name) == 0) throw Error("it has no result '{}'", change.name);
    results.withdrawn = std::max(results.withdrawn, before);
  }
  results.overtaken.erase(change.name);
  ++results.changes;
  results.stored_bytes += bytes;
  if (results.recent.size() == kRecentResultChanges) results.recent.erase(results.recent.begin());
  results.recent.emplace_back(change.id, version_of(results, change.name));
  return true;
}

}  // namespace halvard::catalogue
