#include "serve/recount/count_service.hpp"

#include "base/error.hpp"
#include "model/instrument/makeup.hpp"
#include "platform/give_way.hpp"

namespace halvard::recount {
namespace {

constexpr uint64_t kMaxServedSumsBytes = uint64_t{512} << 20;
constexpr size_t kServedReadBytes = size_t{4} << 20;
constexpr Duration kLookAgainAfter = 1ms;

}  // namespace

/// What a caller's counting needs. Only the counting thread touches any but `unwanted`.
struct CountService::Work {
  Work(const Instrument& described, CountRules given)
      : instrument(described), rules(std::move(given)) {}

  const Instrument& instrument;
  CountRules rules;
  std::optional<Counter> counter;
  bool unlike = false;
  std::atomic<bool> unwanted = false;

  void prepare() {
    if (counter) return;
    const auto& versions = rules.rules.parts;
    counter.emplace(instrument.under(versions.empty() ? 0 : makeup_of(versions.begin()->second)),
                    rules.rules);
    unlike = counter->geometry_hash() != rules.geometry_hash;
  }

  CountReply count(const archive::Directory& directory, const PieceList& list) {
    if (unlike) throw Error("it has another description of {}", instrument.name);
    const std::unique_ptr<archive::StreamFiles> files =
        directory.streams.now().at(list.stripe)->reader();
    ParallelCount parallel(*counter, kMaxServedSumsBytes, [this] {
      if (unwanted) throw Error("nobody waits for it");
    });
    const std::vector<PieceList> lacking = parallel.count(
        {list}, [&](const std::string& /*stripe*/, const ListedPiece& first, Offset end) {
          std::vector<log::Entry> entries = files->read(first.number, kServedReadBytes, end);
          entries.erase(std::ranges::find_if(entries, &log::Entry::deleted), entries.end());
          return entries;
        });
    CountReply reply = reply_with(parallel.total(), list.source);
    size_t bytes = 0;
    for (const SparseHistogram& histogram : reply.histograms) bytes += histogram.bins.size();
    if (bytes > kMaxMessageBytes / 2) throw Error("its counts do not fit a message");
    for (const PieceList& part : lacking) {
      reply.uncounted.insert(reply.uncounted.end(), part.pieces.begin(), part.pieces.end());
    }
    return reply;
  }
};

CountService::~CountService() {
  while (!callers_.empty()) close(callers_.begin());
}

void CountService::adopt(std::unique_ptr<Link> link, const Message& first) {
  CountRules rules;
  if (!dispatch(first, [&](CountRules given) { rules = std::move(given); })) return;
  const Instrument* const instrument = find_(rules.instrument);
  if (instrument == nullptr || callers_.size() == kMaxSessions) return;
  const auto caller = callers_.insert(
      callers_.begin(), {std::move(link), std::make_shared<Work>(*instrument, std::move(rules))});
  caller->link->on_close = [this, caller](const std::string& /*reason*/) { close(caller); };
  caller->link->on_message = [this, caller](const Message& message) {
    const auto take = [&](CountRequest request) { caller->requests.push_back(std::move(request)); };
    if (caller->requests.size() == CountRequest::kMaxOpen || !dispatch(message, take))
      return close(caller);
    if (!counting_.valid()) start_next();
  };
  if (!counting_.valid()) start_next();
}

void CountService::close(std::list<Caller>::iterator caller) {
  caller->work->unwanted = true;
  callers_.erase(caller);
}

void CountService::start_next() {
  const auto caller = std::ranges::find_if(
      callers_, [](const Caller& one) { return !one.begun || !one.requests.empty(); });
  if (caller == callers_.end()) return;
  callers_.splice(callers_.end(), callers_, caller);
  // The first turn only prepares, while whoever asks is still reading the records.
  std::optional<PieceList> list;
  if (caller->begun) list = std::move(caller->requests.front().list);
  counting_ = std::async(std::launch::async,
                         [directory = directory_, work = caller->work, list = std::move(list)] {
                           shell::give_way();
                           try {
                             work->prepare();
                             return list ? work->count(*directory, *list) : CountReply();
                           } catch (const std::exception& error) {
                             return CountReply{.failure = error.what()};
                           }
                         });
  await(caller->work);
}

void CountService::await(const std::shared_ptr<Work>& work) {
  awaiting_ = env_.after(kLookAgainAfter, [this, work] {
    if (counting_.wait_for(0s) != std::future_status::ready) return await(work);
    const CountReply reply = counting_.get();
    counted_events_ += reply.tallies.saved;
    const auto caller = std::ranges::find(callers_, work, &Caller::work);
    if (caller != callers_.end() && std::exchange(caller->begun, true)) {
      caller->requests.pop_front();
      caller->link->send(reply);
    }
    start_next();
  });
}

}  // namespace halvard::recount
