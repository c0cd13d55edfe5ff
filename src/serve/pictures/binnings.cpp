#include "serve/pictures/binnings.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "model/instrument/pixels.hpp"
#include "model/instrument/spelling.hpp"
#include "serve/api/limits.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kMaxStretches = 256;
constexpr size_t kKeptMasks = 64;

bool is_meant(const View& view, const HistogramSpec& spec) {
  return spec.name == view.histogram && view.binning.value_or(spec.id) == spec.id;
}

const HistogramSpec* meant_in(const Settings& settings, const View& view) {
  const auto found = std::ranges::find_if(settings.histograms, std::bind_front(is_meant, view));
  return found == settings.histograms.end() ? nullptr : &*found;
}

}  // namespace

Binnings::Binnings(Env& env, log::Client& log, const Instrument& instrument,
                   const FrameState& frame_state, const Orders& orders,
                   std::function<void()> on_ready)
    : env_(env),
      log_(log),
      instrument_(instrument),
      frame_state_(frame_state),
      orders_(orders),
      on_ready_(std::move(on_ready)),
      heads_(env, log, instrument, false) {}

void Binnings::note(const Commit& commit) {
  if (!commit.frame || commit.provisional) return;
  const Window& window = commit.frame->window;
  if (window.settings_version == newest().version) learn(newest(), window.begin, window.end);
}

const Settings& Binnings::newest() const {
  return frame_state_.settings.version != 0 ? frame_state_.settings : instrument_.settings;
}

const Settings& Binnings::of_version(uint64_t version) const {
  for (const Stretch& stretch : stretches_) {
    if (stretch.settings.version == version) return stretch.settings;
  }
  return newest();
}

/// Versions only rise, so one that was in force at two pulses was also in between.
void Binnings::learn(const Settings& settings, Pulse begin, Pulse end) {
  for (Stretch& stretch : stretches_) {
    if (stretch.settings.version != settings.version) continue;
    stretch.begin = std::min(stretch.begin, begin);
    stretch.end = std::max(stretch.end, end);
    return;
  }
  stretches_.push_back({begin, end, settings});
  if (stretches_.size() > kMaxStretches) stretches_.pop_front();
}

const HistogramSpec* Binnings::find(const View& view) {
  if (view.span.bounded() && view.span.from < frame_state_.published) return find_in_range(view);
  const Settings& ordered = orders_.settings_or(newest());
  if (const HistogramSpec* spec = meant_in(ordered, view)) return spec;
  if (!view.binning) {
    std::vector<std::string_view> names;
    for (const HistogramSpec& spec : ordered.histograms) names.emplace_back(spec.name);
    throw Refusal(Status::kNotFound, "there is no histogram '{}'; {}", view.histogram,
                  suggest(view.histogram, names));
  }
  if (const HistogramSpec* spec = meant_in(newest(), view)) return spec;
  if (view.span.kind == Span::Kind::kRange && view.span.from < frame_state_.published) {
    return find_in_range(view);
  }
  for (const Stretch& stretch : stretches_) {
    if (const HistogramSpec* spec = meant_in(stretch.settings, view)) return spec;
  }
  for (const RunSummary& run : frame_state_.runs | std::views::values) {
    for (const HistogramSpan& span : run.histograms) {
      if (is_meant(view, span.spec)) return &span.spec;
    }
  }
  throw Refusal(Status::kNotFound, "no binning {} of '{}' is known here; ask for it in its run",
                *view.binning, view.histogram);
}

const HistogramSpec* Binnings::not_yet_shown(const View& view) const {
  const HistogramSpec* spec = meant_in(orders_.settings_or(newest()), view);
  const bool shown =
      spec == nullptr || std::ranges::count(newest().histograms, spec->id, &HistogramSpec::id) > 0;
  return shown ? nullptr : spec;
}

const HistogramSpec* Binnings::find_in_range(const View& view) {
  const Pulse last = std::min(view.span.to, frame_state_.published) - 1;
  const HistogramSpec* spec = nullptr;
  const auto lacks_it = [&](const Settings& settings) {
    spec = meant_in(settings, view);
    return spec == nullptr;
  };
  if (!walk_back(view.span.from, last, lacks_it) || spec != nullptr) return spec;
  throw Refusal(Status::kNotFound, "there was no {}histogram '{}' in pulses {}-{}",
                view.binning ? "such binning of a " : "", view.histogram, view.span.from, last);
}

std::vector<const Settings*> Binnings::in_force(Pulse begin, Pulse end) {
  std::vector<const Settings*> versions;
  const auto list = [&versions](const Settings& settings) {
    versions.push_back(&settings);
    return true;
  };
  if (!walk_back(begin, end - 1, list)) return {};
  std::ranges::reverse(versions);
  return versions;
}

// Each version is added as it is found, so they need not all be kept at once.
const Masked* Binnings::masked_in(Pulse begin, Pulse end) {
  const Stretch* const last = stretch_at(end - 1);
  const Stretch* const first = last != nullptr ? stretch_at(begin) : nullptr;
  if (first == nullptr) return nullptr;
  const uint64_t from = first->settings.version;
  const uint64_t to = std::max(from, last->settings.version);
  forget_old_mask_sums();
  auto sum = masked_.upper_bound({from, to});
  if (sum != masked_.begin() && std::prev(sum)->first.first == from) {
    --sum;
  } else {
    MaskSum own{masked_under({&first->settings}), first->end, groupings_in(first->settings)};
    sum = masked_.emplace(std::pair(from, from), std::move(own)).first;
  }
  while (sum->first.second != to) {
    sum->second.used_at = env_.now();
    const uint64_t version = sum->first.second;
    const Stretch* next = last;
    for (const Stretch& one : stretches_) {
      if (one.settings.version == version) sum->second.end = std::max(sum->second.end, one.end);
      if (one.settings.version > version && one.settings.version < next->settings.version)
        next = &one;
    }
    if (!follows(*next, version, sum->second.end)) return nullptr;
    MaskSum longer{with_mask(sum->second.masked, next->settings.mask), next->end,
                   sum->second.groupings};
    note_regrouped(longer.groupings, groupings_in(next->settings), longer.masked);
    if (!sum->second.asked_for) masked_.erase(sum);
    sum = masked_.try_emplace({from, next->settings.version}, std::move(longer)).first;
  }
  sum->second.asked_for = true;
  sum->second.used_at = env_.now();
  return &sum->second.masked;
}

Masked Binnings::while_counting(Masked masked, const Exposure& exposure) const {
  if (masked.partly.empty() || !exposure.one_mask()) return masked;
  for (const Stretch& stretch : stretches_) {
    if (hash_of_mask(stretch.settings.mask) == exposure.one_mask())
      return {normalise(stretch.settings.mask), {}, std::move(masked.regrouped)};
  }
  return masked;
}

// One that a question still waits for stays, or it might never be finished.
void Binnings::forget_old_mask_sums() {
  const auto can_go = [now = env_.now()](const auto& item) {
    return item.second.asked_for || now - item.second.used_at > kLongLinger;
  };
  const auto used_at = [](const auto& item) { return item.second.used_at; };
  while (std::cmp_greater(std::ranges::count_if(masked_, can_go), kKeptMasks)) {
    auto idle = masked_ | std::views::filter(can_go);
    masked_.erase(std::ranges::min_element(idle, {}, used_at).base());
  }
}

bool Binnings::follows(const Stretch& later, uint64_t version, Pulse end) {
  if (end >= later.begin || version + 1 >= later.settings.version) return true;
  // Each look-up halves the pulses where another could be.
  stretch_at(end + (later.begin - end) / 2);
  return false;
}

bool Binnings::walk_back(Pulse first, Pulse last,
                         const std::function<bool(const Settings&)>& visit) {
  if (!knows(last)) return false;
  std::vector<const Stretch*> known;
  for (const Stretch& stretch : stretches_) {
    if (stretch.begin <= last && stretch.end > first) known.push_back(&stretch);
  }
  std::ranges::sort(known, std::greater(), &Stretch::begin);
  const Stretch* later = nullptr;
  for (const Stretch* stretch : known) {
    if (later != nullptr && !follows(*later, stretch->settings.version, stretch->end)) return false;
    if (known.front()->settings.version - stretch->settings.version >= kMaxStretches / 2) {
      throw Refusal(Status::kBadRequest, "the settings changed over {} times during these pulses",
                    kMaxStretches / 2 - 1);
    }
    if (!visit(stretch->settings)) return true;
    later = stretch;
  }
  return knows(first);
}

const Binnings::Stretch* Binnings::stretch_at(Pulse pulse) {
  const auto holds = [pulse](const Stretch& one) { return one.begin <= pulse && pulse < one.end; };
  if (const auto known = std::ranges::find_if(stretches_, holds); known != stretches_.end())
    return &*known;
  if (const auto found = look_ups_.find(pulse); found != look_ups_.end()) {
    if (found->second.failure.empty()) return nullptr;
    throw Refusal(Status::kGone, "{}", look_ups_.extract(found).mapped().failure);
  }
  if (look_ups_.size() >= kMaxReplays) {
    std::erase_if(look_ups_, [](const auto& item) { return !item.second.failure.empty(); });
    return nullptr;
  }
  const auto on_entry = [this, pulse](const log::Delivery& entry) {
    const std::optional<Commit> commit = decode<Commit>(entry.head);
    if (!commit || !commit->frame || commit->provisional) return;
    if (commit->frame->window.end > pulse) on_window(pulse, commit->frame->window);
  };
  look_ups_[pulse].reader = heads_.read(pulse, {on_entry, on_gone(pulse)});
  return nullptr;
}

void Binnings::on_window(Pulse pulse, const Window& window) {
  const auto finish = [this, pulse, window](const Settings& settings) {
    learn(settings, std::min(pulse, window.begin), window.end);
    on_ready_();
    look_ups_.erase(Pulse(pulse));
  };
  const Settings& known = of_version(window.settings_version);
  if (known.version == window.settings_version) return finish(known);
  look_ups_[pulse].reader =
      log_.read({.stream = instrument_.stream_of(kTimingSource),
                 .from = window.settings_at,
                 .on_gone = on_gone(pulse)},
                [finish, version = window.settings_version](const log::Delivery& entry) {
                  const std::optional<Record> record = decode<Record>(entry.head);
                  if (record && record->settings && record->settings->version == version) {
                    finish(*record->settings);
                  }
                });
}

std::function<void(const std::string&)> Binnings::on_gone(Pulse pulse) {
  return [this, pulse](const std::string& cause) {
    look_ups_[pulse].failure = cause;
    on_ready_();
  };
}

}  // namespace halvard::gateway
