#include "pipeline/reduction/job_run.hpp"

#include "base/error.hpp"
#include "compute/events/blocks.hpp"
#include "pipeline/reduction/late_reader.hpp"
#include "pipeline/windows/pulse_blocks.hpp"

namespace halvard::reduction {
namespace {

/// What comes over the network is folded in loads of about this size.
constexpr size_t kLoadBytes = size_t{8} << 20;
constexpr uint64_t kLoadEvents = 2'000'000;

}  // namespace

JobRun::JobRun(const Means& means, Job job, std::function<void(JobReply)> done)
    : means_(means),
      job_(std::move(job)),
      stream_(means.instrument.stream_of(job_.source)),
      done_(std::move(done)),
      reply_{job_.id} {
  wake();
}

void JobRun::wake() {
  if (!waking_.waiting()) waking_ = means_.host.env.after({}, [this] { advance(); });
}

void JobRun::advance() {
  if (reply_.failure.empty()) {
    if (!has_settings() || folding_.waiting() || !fetching_.empty()) return;
    if (!std::exchange(has_marked_, true)) mark_pulses();
    if (!items_.empty() && (has_read_all_ || held_bytes_ >= kLoadBytes)) return fold();
    if (!lacking_.empty()) return fetch();
    if (!has_read_all_) return read();
  }
  std::exchange(done_, {})(std::move(reply_));
}

bool JobRun::has_settings() try {
  while (settings_.size() < job_.windows.size()) {
    std::shared_ptr<const Settings> next = means_.settings.of(job_.windows[settings_.size()]);
    if (!next) return false;
    settings_.push_back(std::move(next));
  }
  return true;
} catch (const Error& error) {
  give_up(error.what());
  return false;
}

Item JobRun::item_of(PulseBlocks pulse, size_t index) {
  const Window& window = job_.windows[index];
  Item item{std::move(pulse), settings_[index]};
  const auto note = job_.notes.find(window.pulses.empty() ? window.begin : item.pulse.pulse);
  if (note == job_.notes.end()) return item;
  if (!apply_note(note->second, note->first, item.pulse)) {
    item.pulse.exposure.clear();
    return item;
  }
  try {
    if (item.pulse.exposure.empty())
      item.settings = placer_.place(item.settings, note->first, note->second);
  } catch (const Error& error) {
    give_up(error.what());
  }
  return item;
}

void JobRun::mark_pulses() {
  if (job_.stripe != 0 || job_.late || slice_count(settings_.front()->histograms.front()) == 0)
    return;
  has_read_all_ = job_.events == 0;
  for (size_t index = 0; index < job_.windows.size(); ++index) {
    for (PulseBlocks& mark : exposure_marks(job_.windows[index], job_.not_live))
      items_.push_back(item_of(std::move(mark), index));
  }
}

void JobRun::read() {
  if (reader_) return reader_->set_paused(false);
  Host& host = means_.host;
  log::ReadOptions options{.stream = stream_,
                           .from = job_.windows.front().begin,
                           .slice = {.whole = job_.stripe == 0},
                           .on_gone = std::bind_front(&JobRun::give_up, this),
                           .background = true};
  const auto on_record = [this](Offset /*at*/, const Record& record,
                                const std::vector<Bytes>& body) { take(record, body); };
  if (!job_.late) {
    reader_ = read_records(*host.log, std::move(options), on_record);
    return;
  }
  reader_ = std::make_unique<LateReader>(host.env, *host.log, std::move(options), *job_.late,
                                         on_record, [this] {
                                           has_read_all_ = true;
                                           wake();
                                         });
}

void JobRun::take(const Record& record, const std::vector<Bytes>& body) {
  const auto window = std::ranges::upper_bound(job_.windows, record.pulse, {}, &Window::end);
  if ((job_.late || record.events > 0) && window != job_.windows.end() &&
      window->begin <= record.pulse) {
    const Item item = item_of(
        record.unplaced ? PulseBlocks{.undeclared = true}
                        : facts_of(*window, record.pulse, contains(job_.not_live, record.pulse)),
        window - job_.windows.begin());
    const pieces::Listing& listing = record.listing;
    for (uint32_t stripe = job_.stripe; stripe < listing.pieces.size(); stripe += job_.stripes) {
      if (listing.pieces[stripe].blocks == 0) continue;
      items_.push_back({item.pulse, item.settings, stripe, listing.number(stripe), listing.mark,
                        listing.pieces[stripe]});
    }
    if (!body.empty() && !body.front().empty()) {
      held_bytes_ += (items_.emplace_back(item).pulse.blocks = body.front()).size();
    } else if (listing.pieces.empty() && job_.stripe == 0 && !job_.late) {
      give_up_on(record.pulse, true);
    }
    events_read_ += record.events;
  }
  if (!job_.late)
    has_read_all_ = events_read_ >= job_.events || record.closed >= job_.windows.back().end;
  if (!has_read_all_ && held_bytes_ < kLoadBytes) return;
  wake();
  has_read_all_ ? reader_.reset() : reader_->set_paused(true);
}

void JobRun::fetch() {
  for (uint64_t events = 0; !lacking_.empty() && events < kLoadEvents; lacking_.pop_front()) {
    Item& item = items_.emplace_back(std::move(lacking_.front()));
    events += uint64_t{item.listed.blocks} * events::kBlockEvents;
    fetching_[&item] = means_.host.pieces.fetch(
        {.fetch = {.name = {stream_, item.mark, item.stripe, item.listed.hash},
                   .ranges = {{0, item.listed.blocks}},
                   .number = item.number},
         .keepers = item.listed.keepers,
         .on_parts =
             [this, &item](const std::vector<Bytes>& parts) {
               held_bytes_ += (item.pulse.blocks = parts.front()).size();
               wake();
               fetching_.erase(&item);
             },
         .on_gone = std::bind_front(&JobRun::give_up_on, this, item.pulse.pulse),
         .reader_from = job_.windows.front().begin,
         .background = true});
  }
}

void JobRun::fold() {
  const auto load = std::make_shared<Load>(
      Load{job_.source,
           {std::move_iterator(items_.begin()), std::move_iterator(items_.end())},
           std::exchange(reply_.counts, {})});
  items_.clear();
  held_bytes_ = 0;
  folding_ = means_.fold(load, [this, load] {
    std::ranges::move(load->items, std::back_inserter(lacking_));
    reply_.counts = std::move(load->counts);
    if (reply_.failure.empty()) reply_.failure = load->failure;
    wake();
  });
}

void JobRun::give_up(const std::string& cause) {
  reply_.failure = cause;
  reply_.is_final = true;
  wake();
}

void JobRun::give_up_on(Pulse pulse, bool deleted) {
  give_up(fmt::format("the events of pulse {} of {} {}", id_of(pulse), stream_,
                      deleted ? "were deleted" : "are on no log node, and in no archive"));
}

}  // namespace halvard::reduction
