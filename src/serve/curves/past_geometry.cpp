#include "serve/curves/past_geometry.hpp"

#include <ranges>

#include "model/instrument/parts.hpp"
#include "model/instrument/pixels.hpp"
#include "pipeline/ingest/orders/saved_description.hpp"

namespace halvard::gateway {

std::vector<std::string> unlike_parts(const HistogramSpec& spec, const Parts& one,
                                      const Parts& other) {
  Parts all = one;
  all.insert(other.begin(), other.end());
  std::vector<std::string> names;
  for (const std::string& name : all | std::views::keys) {
    const PartName part(name);
    const bool bears = part.kind->name == "position"
                           ? std::ranges::count(spec.motors, part.name) > 0
                           : part.kind->name != "sensor";
    if (bears &&
        !(one.contains(name) && other.contains(name) &&
          (one.at(name) == other.at(name) || same_part(name, one.at(name), other.at(name))))) {
      names.push_back(name);
    }
  }
  return names;
}

std::optional<PastGeometry::Found> PastGeometry::of(const Summed& summed,
                                                    const HistogramSpec& spec) {
  const Extent& extent = summed.extent;
  if (extent.empty()) {
    const Settings& newest = binnings_.newest();
    return Found{newest.revision.parts, false, {normalise(newest.mask)}};
  }
  const Masked* const masked = binnings_.masked_in(extent.begin, extent.end);
  if (masked == nullptr) return std::nullopt;
  Found found{.masked = summed.order && summed.order->mask ? Masked{*summed.order->mask} : *masked};
  std::optional<uint64_t> version;
  for (const Settings* settings : binnings_.in_force(extent.begin, extent.end)) {
    if (version == settings->revision.version) continue;
    Revision revision{.parts = settings->revision.parts};
    if (summed.order) revise(revision, summed.order->parts, /*from_file=*/false);
    if (version && !unlike_parts(spec, found.parts, revision.parts).empty()) found.changed = true;
    version = settings->revision.version;
    found.parts = std::move(revision.parts);
  }
  return found;
}

bool PastGeometry::fill(Parts& parts) {
  const std::optional<PixelTable> lacking = fill_tables(parts, tables_);
  if (!lacking) return true;
  if (failure_ && failure_->first == lacking->hash)
    throw Refusal(Status::kGone, "{}", std::exchange(failure_, {})->second);
  if (fetching_) return false;
  const auto done = [this](const Parts& fetched) {
    collect_values(fetched, tables_);
    on_ready_();
    fetching_.reset();
  };
  fetching_ = fetch_tables(log_, instrument_.stream_of(kTimingSource), parts, done,
                           [this, done, hash = lacking->hash](const std::string& cause) {
                             failure_ = {hash, cause};
                             done({});
                           });
  return false;
}

}  // namespace halvard::gateway
