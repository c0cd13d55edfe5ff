#include "serve/queries/tzero_notes.hpp"

#include <ranges>

#include "model/instrument/tzero.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kKeptTzeroNotes = 4096;

}  // namespace

std::optional<TzeroNotes::Notes> TzeroNotes::of(const Summed& summed) {
  const Extent& extent = summed.extent;
  if (extent.empty() || !may_pass_over_calibration(summed.spec)) return Notes();
  if (std::max(kept_.size(), keys_.size()) > kKeptTzeroNotes) {
    kept_.clear();
    keys_.clear();
  }
  const bool has_one_description = extent.exposure.first_revision == extent.exposure.last_revision;
  if (summed.versions.empty()) {
    std::optional<Notes> last = during(summed, extent.end - 1, extent.end);
    if (!last || !last->empty() || has_one_description) return last;
  }
  return during(summed, extent.begin, extent.end);
}

std::optional<TzeroNotes::Notes> TzeroNotes::during(const Summed& summed, Pulse begin, Pulse end) {
  const std::vector<const Settings*> versions = binnings_.in_force(begin, end);
  if (versions.empty()) return std::nullopt;
  for (const Settings* settings : versions | std::views::reverse) {
    if (!summed.versions.empty() && !std::ranges::binary_search(summed.versions, settings->version))
      continue;
    const Found* const found = under(summed, *settings);
    if (found == nullptr) return std::nullopt;
    if (!found->failure.empty()) throw Refusal(Status::kConflict, "{}", found->failure);
    if (!found->notes.empty()) return found->notes;
  }
  return Notes();
}

const TzeroNotes::Found* TzeroNotes::under(const Summed& summed, const Settings& settings) {
  const Parts trial = summed.order ? summed.order->parts : Parts();
  const uint64_t of_spec = checksum(encode(summed.spec).span());
  const std::pair asked(checksum(encode(without_values(trial)).span(), of_spec),
                        settings.revision.version);
  if (keys_.contains(asked) && kept_.contains(keys_.at(asked))) return &kept_.at(keys_.at(asked));
  Parts parts = with_trial(first_, settings.revision.parts, trial);
  const uint64_t key = keys_[asked] = checksum(encode(at_rest(parts)).span(), of_spec);
  if (kept_.contains(key)) return &kept_.at(key);
  if (!finding_.waiting()) find(key, summed.spec, std::move(parts));
  return nullptr;
}

void TzeroNotes::find(uint64_t key, const HistogramSpec& spec, Parts parts) {
  Parts tables = parts;
  std::erase_if(tables, [](const auto& part) { return !part.first.starts_with("calibration/"); });
  if (!geometry_.fill(tables)) return;
  for (auto& [name, part] : tables) parts[name] = std::move(part);
  const auto found = std::make_shared<Found>();
  auto work = [found, first = first_, spec, parts = std::move(parts)] {
    try {
      if (const auto note = note_on_tzero(revised(first, parts), spec)) found->notes = {*note};
    } catch (const Error& error) {
      found->failure = error.what();
    }
  };
  finding_ = env_.offload_in("notes", std::move(work), [this, key, found] {
    kept_[key] = std::move(*found);
    on_ready_();
  });
}

}  // namespace halvard::gateway
