#include "platform/etcd_store.hpp"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include <algorithm>

#include "platform/access.hpp"
#include "platform/base64.hpp"

namespace halvard::shell {
namespace {

using nlohmann::json;

constexpr const char* kSwapPath = "kv/txn";
constexpr Duration kCallLimit = 1s;
/// etcd itself has given a request up by then.
constexpr Duration kLongestAnswer = 8s;
/// After this long without a leader, a read takes whatever a member has.
constexpr Duration kStaleReadAfter = 600ms;
constexpr Duration kLeastHedgeDelay = 4ms;
/// Between rounds. A request that went to a paused leader is lost, and has to be made again.
constexpr Duration kRoundPause = 25ms;
/// How many later writes a swap looks behind, to learn whether a copy of it succeeded.
constexpr int kMaxHistorySteps = 8;

/// What is stored under a key.
struct Envelope {
  uint32_t format = 1;
  std::string nonce;
  /// The revision that its swap compared with.
  int64_t replaced = 0;
  Bytes value;
  uint64_t sum = 0;
  MSGPACK_DEFINE(format, nonce, replaced, value, sum)
};

/// The gateway writes 64-bit numbers as strings.
int64_t number_at(const json& object, const char* key) {
  return std::stoll(object.at(key).get<std::string>());
}

}  // namespace

struct EtcdStore::Stored {
  MetaValue entry;
  Envelope envelope;

  /// Throws if the reply is malformed or a value is damaged.
  static std::vector<Stored> all_in(const json& range) {
    std::vector<Stored> all;
    for (const json& pair : range.value("kvs", json::array())) {
      const std::string key(from_base64(pair.at("key")).text());
      const auto envelope = decode<Envelope>(from_base64(pair.at("value")));
      if (!envelope || envelope->format != Envelope().format ||
          envelope->sum != checksum(envelope->value.span())) {
        throw std::runtime_error("the value of " + key + " is damaged");
      }
      all.push_back({{key, envelope->value, number_at(pair, "mod_revision")}, *envelope});
    }
    return all;
  }
};

/// One call, with all its copies.
struct EtcdStore::Hedge {
  std::string path;
  json request;
  /// Reads the first good reply, and returns what to do about it. It throws if the reply is bad.
  /// `alone` says that no other copy can have had an effect.
  std::function<std::function<void()>(const json& reply, bool alone)> on_reply;
  std::function<void()> on_silence;
  bool may_be_stale = false;

  Instant started = Loop::now();
  Duration limit{};
  size_t first_member = 0;
  size_t tries = 0;
  size_t never_sent = 0;
  bool finished = false;
  Pending next;
  Pending deadline;

  void finish() {
    finished = true;
    next.cancel();
    deadline.cancel();
  }
};

struct EtcdStore::Swap {
  Envelope own;
  MetaValue current;
  std::function<void(SwapResult)> done;
};

EtcdStore::EtcdStore(Loop& loop, EtcdClient& client)
    : loop_(loop), client_(client), call_limit_(kCallLimit) {}

void EtcdStore::start(const std::shared_ptr<Hedge>& hedge) {
  hedge->limit = std::min(call_limit_.value(), kLongestAnswer);
  hedge->first_member = preferred_;
  hedge->deadline = loop_.after(hedge->limit, [this, hedge] {
    // Copies, each with its own handshake, can keep an etcd that is only busy from ever answering.
    usual_delay_ = std::min(2 * usual_delay_ + kRoundPause, kCallLimit / 4);
    hedge->finish();
    hedge->on_silence();
  });
  if (client_.members() > 0) try_next(hedge);
  client_.warm_up();
}

void EtcdStore::try_next(const std::shared_ptr<Hedge>& hedge) {
  const size_t member = (hedge->first_member + hedge->tries++) % client_.members();
  const bool first_round = hedge->tries < client_.members();
  // It has left a copy unanswered. If that connection hangs, the idle ones are likely to as well.
  if (hedge->tries > client_.members()) client_.close_idle(member, hedge->started);
  const Instant sent_at = Loop::now();
  if (hedge->may_be_stale && sent_at - hedge->started > kStaleReadAfter) {
    hedge->request["serializable"] = true;
  }
  const Duration pause = std::max({2 * usual_delay_, first_round ? kLeastHedgeDelay : kRoundPause,
                                   std::min(sent_at - hedge->started, kCallLimit) / 4});
  hedge->next = loop_.after(pause, [this, hedge] { try_next(hedge); });

  const bool timed = timed_members_.insert(member).second;
  const auto on_done = [=, this](const json* reply, const std::string& failure, bool sent) {
    if (timed) timed_members_.erase(member);
    // A quick read says nothing of etcd's disks.
    const Duration took = Loop::now() - sent_at;
    if (reply != nullptr && (hedge->path == kSwapPath || 2 * took > call_limit_.value())) {
      call_limit_.note_finished(took);
    }
    if (hedge->finished) return;
    if (!sent) ++hedge->never_sent;
    std::function<void()> act;
    try {
      if (reply != nullptr) act = hedge->on_reply(*reply, hedge->tries - hedge->never_sent == 1);
    } catch (const std::exception& error) {
      spdlog::error("etcd-{} gave a bad reply: {}", member, error.what());
    }
    if (!act) {
      spdlog::debug("etcd-{}: {}", member, failure);
      if (hedge->tries < client_.members()) try_next(hedge);
      return;
    }
    preferred_ = member;
    const Duration delay = std::min(Loop::now() - sent_at, 4 * usual_delay_);
    usual_delay_ += (delay - usual_delay_) / (4 * delay < usual_delay_ ? 2 : 8);
    hedge->finish();
    act();
  };
  client_.call(member, hedge->path, hedge->request,
               timed ? kLongestAnswer : hedge->started + hedge->limit - sent_at, on_done,
               [hedge] { return !hedge->finished; });
}

void EtcdStore::range(json request, Found found, bool latest) {
  start(std::make_shared<Hedge>(
      Hedge{.path = "kv/range",
            .request = std::move(request),
            .on_reply = [found](const json& reply, bool /*alone*/) -> std::function<void()> {
              return [found, all = Stored::all_in(reply)] { found(all); };
            },
            .on_silence = [found] { found(std::nullopt); },
            .may_be_stale = !latest}));
}

Pending EtcdStore::get(const std::string& key, std::function<void(std::optional<MetaValue>)> done) {
  return get_one(key, false, std::move(done));
}

Pending EtcdStore::get_latest(const std::string& key,
                              std::function<void(std::optional<MetaValue>)> done) {
  return get_one(key, true, std::move(done));
}

Pending EtcdStore::get_one(const std::string& key, bool latest,
                           std::function<void(std::optional<MetaValue>)> done) {
  auto guarded = Pending::guard(std::move(done));
  range(
      {{"key", to_base64(key)}},
      [key, answer = guarded.second](const std::optional<std::vector<Stored>>& found) {
        if (!found) return answer(std::nullopt);
        answer(found->empty() ? MetaValue{key} : found->front().entry);
      },
      latest);
  return std::move(guarded.first);
}

Pending EtcdStore::list(const std::string& prefix,
                        std::function<void(std::optional<std::vector<MetaValue>>)> done) {
  return get_all(prefix, false, std::move(done));
}

Pending EtcdStore::list_latest(const std::string& prefix,
                               std::function<void(std::optional<std::vector<MetaValue>>)> done) {
  return get_all(prefix, true, std::move(done));
}

Pending EtcdStore::get_all(const std::string& prefix, bool latest,
                           std::function<void(std::optional<std::vector<MetaValue>>)> done) {
  auto guarded = Pending::guard(std::move(done));
  // Keys are UTF-8, which never has the byte 0xff. etcd takes no empty key.
  range(
      {{"key", to_base64(prefix.empty() ? "\x01" : prefix)},
       {"range_end", to_base64(prefix + '\xff')}},
      [answer = guarded.second](const std::optional<std::vector<Stored>>& found) {
        if (!found) return answer(std::nullopt);
        std::vector<MetaValue> entries;
        for (const Stored& stored : *found) entries.push_back(stored.entry);
        answer(std::move(entries));
      },
      latest);
  return std::move(guarded.first);
}

Pending EtcdStore::swap(const std::string& key, int64_t revision, Bytes value,
                        std::function<void(SwapResult)> done) {
  auto guarded = Pending::guard(std::move(done));
  const auto swap = std::make_shared<Swap>(Swap{
      {.nonce = make_token(), .replaced = revision, .value = value, .sum = checksum(value.span())},
      {key},
      guarded.second});
  const std::string name = to_base64(key);
  json request;
  request["compare"][0] = {{"key", name}, {"target", "MOD"}, {"mod_revision", revision}};
  request["success"][0]["request_put"] = {{"key", name},
                                          {"value", to_base64(encode(swap->own).text())}};
  request["failure"][0]["request_range"] = {{"key", name}};

  const auto on_reply = [this, swap](const json& reply, bool alone) -> std::function<void()> {
    if (reply.value("succeeded", false)) {
      return [swap, now = number_at(reply.at("header"), "revision")] {
        swap->done({SwapResult::kSwapped, {swap->current.key, swap->own.value, now}});
      };
    }
    return [this, swap, alone,
            found = Stored::all_in(reply.at("responses").at(0).at("response_range"))] {
      if (!found.empty()) swap->current = found.front().entry;
      if (alone || found.empty()) return swap->done({SwapResult::kConflict, swap->current});
      judge(swap, found.front(), kMaxHistorySteps);
    };
  };
  start(std::make_shared<Hedge>(
      Hedge{kSwapPath, std::move(request), on_reply, [swap] { swap->done({}); }}));
  return std::move(guarded.first);
}

/// One copy of the swap has met a conflict. Walks back through the key's writes to the one that
/// followed the expected revision: either that is another copy, or no copy ever succeeds.
void EtcdStore::judge(const std::shared_ptr<Swap>& swap, const Stored& write, int steps_left) {
  if (write.envelope.nonce == swap->own.nonce)
    return swap->done({SwapResult::kSwapped, write.entry});
  if (write.envelope.replaced <= swap->own.replaced) {
    return swap->done({SwapResult::kConflict, swap->current});
  }
  if (steps_left == 0) return swap->done({});
  range({{"key", to_base64(swap->current.key)}, {"revision", write.envelope.replaced}},
        [this, swap, steps_left](const std::optional<std::vector<Stored>>& found) {
          if (!found || found->empty()) return swap->done({});
          judge(swap, found->front(), steps_left - 1);
        });
}

}  // namespace halvard::shell
