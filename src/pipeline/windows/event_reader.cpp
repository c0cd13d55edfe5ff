#include "pipeline/windows/event_reader.hpp"

#include <spdlog/spdlog.h>

#include "storage/pieces/cutting.hpp"
#include "storage/pieces/layout_hosts.hpp"
#include "storage/pieces/shelving.hpp"

namespace halvard {

EventReader::EventReader(Context& context, log::ReadOptions options, Pulse from,
                         std::function<void(Offset, Record, Parts)> on_record, Pieces pieces)
    : context_(context),
      options_(std::move(options)),
      from_(from),
      pieces_(pieces),
      on_record_(std::move(on_record)),
      records_(read(options_)) {
  context.pieces.prepare(options_.stream, options_.slice);
}

std::unique_ptr<log::Reader> EventReader::read(log::ReadOptions options) {
  options.on_gone = [this](const std::string& sentence) {
    next_gone_ = true;
    tell_gone(sentence);
  };
  return read_records(*context_.log, std::move(options), std::bind_front(&EventReader::take, this));
}

void EventReader::tell_gone(const std::string& sentence) const {
  options_.on_gone ? options_.on_gone(sentence) : spdlog::error("{}", sentence);
}

void EventReader::set_paused(bool paused) {
  if (std::exchange(paused_, paused) == paused) return;
  if (paused) return records_->set_paused(true);
  resuming_ = context_.env.after({}, [this] { deliver(); });
}

void EventReader::set_lazy(bool lazy) {
  options_.lazy = lazy;
  records_->set_lazy(lazy && eager_records_ == 0);
}

void EventReader::take(Offset offset, Record record, std::vector<Bytes> parts) {
  const log::Slice& slice = options_.slice;
  next_gone_ = false;
  Waiting& waiting = waiting_.emplace_back(Waiting{offset, std::move(record)});
  waiting.events = waiting.record.events * slice.shares.size() / slice.share_count;
  waiting_events_ += waiting.events;
  if (waiting.record.listing.pieces.empty()) {
    waiting.deleted = waiting.record.events > 0 && parts.empty();
    for (size_t part = 0; part < std::min(parts.size(), slice.shares.size()); ++part) {
      if (!parts[part].empty()) waiting.runs[0].emplace_back(part, Shelved{std::move(parts[part])});
    }
  } else if (waiting.record.pulse >= from_) {
    fetch(waiting);
  }
  eager_records_ =
      waiting.fetching.empty() ? std::max<size_t>(eager_records_, 1) - 1 : kEagerRecords;
  set_lazy(options_.lazy);
  deliver();
}

std::optional<std::vector<ShelfPlace>> EventReader::find_near(const pieces::Fetch& wanted,
                                                              const pieces::Listed& piece) const {
  const log::Roster& roster = context_.pieces.roster();
  if (pieces_ != Pieces::kNamed) return std::nullopt;
  const auto find_at = [&](const Address& host) {
    return pieces::find_shelved(context_.env.shelf(), host, wanted.name, wanted.ranges);
  };
  for (const uint16_t keeper : piece.keepers) {
    if (keeper >= roster.logs.size()) continue;
    if (auto places = find_at(roster.logs[keeper])) return places;
  }
  // A record names only three of the hosts that were sent the piece.
  for (const Address& host : roster.near) {
    if (auto places = find_at(host)) return places;
  }
  return std::nullopt;
}

void EventReader::fetch(Waiting& waiting) {
  const Record& record = waiting.record;
  for (pieces::Portion& portion :
       pieces::portions_of(record.listing.pieces, record.listing.phase, options_.slice)) {
    const uint32_t stripe = portion.stripe;
    const pieces::Listed& piece = record.listing.pieces[stripe];
    pieces::Fetch wanted{.name = {options_.stream, record.listing.mark, stripe, piece.hash},
                         .ranges = std::move(portion.ranges),
                         .number = record.listing.number(stripe)};
    if (const auto places = find_near(wanted, piece)) {
      for (size_t run = 0; run < places->size(); ++run) {
        waiting.runs[stripe].emplace_back(portion.parts[run], Shelved{.place = (*places)[run]});
      }
      continue;
    }
    waiting.fetching[stripe] = context_.pieces.fetch(
        {.fetch = std::move(wanted),
         .keepers = piece.keepers,
         .on_parts =
             [this, &waiting, stripe, places = std::move(portion.parts)](std::vector<Bytes> parts) {
               for (size_t run = 0; run < parts.size(); ++run) {
                 waiting.runs[stripe].emplace_back(places[run], Shelved{std::move(parts[run])});
               }
               waiting.fetching.erase(stripe);
               deliver();
             },
         .on_gone =
             [this, &waiting](bool deleted) {
               if (deleted) {
                 waiting.deleted = true;
                 waiting.fetching.clear();
                 return deliver();
               }
               waiting.gone = true;
               tell_gone(fmt::format(
                   "Events of pulse {} of stream {} are on no log node, and in no archive.",
                   waiting.record.pulse, options_.stream));
             },
         .reader_from = from_,
         .background = pieces_ == Pieces::kFetchedInBackground,
         .stood_in_for =
             pieces::folding_host(context_.pieces.roster(), options_.stream,
                                  options_.slice.share_count, options_.slice.shares.front())});
  }
}

void EventReader::deliver() {
  const std::weak_ptr<void> alive = life_;
  while (!paused_ && !waiting_.empty() && waiting_.front().fetching.empty()) {
    Waiting next = std::move(waiting_.front());
    waiting_.pop_front();
    waiting_events_ -= next.events;
    records_ahead_ = std::min(records_ahead_ + 1, kMaxRecords);
    Parts parts(options_.slice.shares.size());
    for (auto& [stripe, runs] : next.runs) {
      for (auto& [part, blocks] : runs) {
        if (!blocks.empty()) parts[part].push_back(std::move(blocks));
      }
    }
    if (next.deleted) parts.clear();
    const auto on_record = on_record_;
    on_record(next.offset, std::move(next.record), std::move(parts));
    if (alive.expired()) return;
  }
  records_->set_paused(paused_ || waiting_.size() >= records_ahead_ ||
                       waiting_events_ >= kMaxEvents);
}

}  // namespace halvard
