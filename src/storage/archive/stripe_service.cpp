#include "storage/archive/stripe_service.hpp"

#include "model/shares/stripe_names.hpp"
#include "storage/archive/unplanned_feed.hpp"
#include "storage/pieces/cutting.hpp"

namespace halvard::archive {
namespace {

/// Readers go through a stripe in order, and the archive remembers what it has read.
constexpr size_t kReadAheadBytes = size_t{1} << 20;

}  // namespace

StripeService::StripeService(Env& env, const log::Roster& roster, log::ArchivePort& port,
                             log::Client& log, store::Store& archive, Neighbour& neighbour)
    : env_(env),
      roster_(roster),
      port_(port),
      archive_(archive),
      log_(log),
      neighbour_(neighbour),
      fetcher_(env, roster),
      callers_(env, std::bind_front(&StripeService::handle, this)) {}

std::set<std::string> StripeService::unplanned() const {
  std::set<std::string> found;
  for (const auto& [name, feed] : feeds_) {
    const std::vector<uint64_t>& counts = feed->counts();
    for (auto stripe = static_cast<uint32_t>(counts.size()); stripe-- > 0;) {
      std::string stream = pieces::stripe_stream(pieces::listing_stream(name), stripe);
      if (roster_.keepers.contains(stream)) break;
      if (counts[stripe] > 0) found.insert(std::move(stream));
    }
  }
  return found;
}

StripeFeed* StripeService::feed_of(const std::string& stream) const {
  const auto feed = feeds_.find(stream);
  return feed == feeds_.end() ? nullptr : feed->second;
}

pieces::Releases StripeService::exchange(const pieces::Releases& known) {
  for (const std::string& stripe : known.calls) on_call(stripe);
  pieces::Releases answer;
  for (const auto& [stripe, release] : known.stripes) {
    const auto feed = feeds_.find(stripe);
    if (feed == feeds_.end()) continue;
    answer.stripes[stripe] = feed->second->exchange(release, known.full);
    answer.progress[stripe] = feed->second->progress();
  }
  return answer;
}

std::unique_ptr<Feed> StripeService::make_feed(const std::string& stream) {
  if (!pieces::is_stripe(stream)) return nullptr;
  const std::string source(pieces::listing_stream(stream));
  const uint32_t stripe = pieces::stripe_of(stream);
  if (!roster_.keepers.contains(stream)) {
    return std::make_unique<UnplannedFeed>(env_, log_, source, stripe);
  }
  auto feed =
      std::make_unique<StripeFeed>(env_, port_, records_, fetcher_, neighbour_, source, stripe);
  feeds_[stream] = feed.get();
  return feed;
}

bool StripeService::handle(pieces::Callers::Id id, Link& link, const Message& message) {
  bool accepted = true;
  const bool understood = dispatch(
      message,
      [&](pieces::Fetch request) { accepted = callers_.keep(id, fetch(link, std::move(request))); },
      [&](const pieces::Releases& known) { link.send(exchange(known)); });
  return understood && accepted;
}

Pending StripeService::fetch(Link& link, pieces::Fetch request) {
  const std::string stripe = pieces::stripe_stream(request.name.stream, request.name.stripe);
  const Offset number = request.number;
  // The read sees the archive as it was at some time between now and the answer.
  const bool was_filling = port_.is_filling(stripe);
  const auto answer = [this, &link, stripe, was_filling,
                       request = std::move(request)](const std::vector<log::Entry>& entries) {
    pieces::Fetched fetched{request.id};
    const log::Entry* const entry = entries.empty() ? nullptr : &entries.front();
    const std::optional<Record> record = entry ? decode<Record>(entry->head) : std::nullopt;
    const bool held = record && record->listing.pieces.size() == 1 &&
                      record->listing.mark == request.name.mark &&
                      record->listing.pieces[0].hash == request.name.hash;
    if (held) fetched.parts = pieces::cut_ranges(*entry, request.ranges);
    if (entry != nullptr && (entry->deleted > 0 || (held && fetched.parts.empty()))) {
      fetched.lack = pieces::Lack::kDeleted;
    } else if (!held && (was_filling || port_.is_filling(stripe))) {
      fetched.lack = pieces::Lack::kUnsure;
    } else if (!held && is_written_off(stripe, request.number)) {
      fetched.lack = pieces::Lack::kWrittenOff;
    }
    link.send(fetched);
  };
  return archive_.read(log::archive_segment(stripe), number, kReadAheadBytes, answer);
}

}  // namespace halvard::archive
