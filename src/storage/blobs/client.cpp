#include "storage/blobs/client.hpp"

#include <algorithm>
#include <list>
#include <map>

#include "storage/blobs/messages.hpp"
#include "storage/log/placement.hpp"

namespace halvard::blobs {
namespace {

constexpr size_t kCopies = 2;
/// A put that is not held this long after its last send goes to one more node.
constexpr Duration kHedgeDelay = 500ms;
constexpr Duration kDeadline = 4s;
constexpr Duration kRedialDelay = 100ms;
/// How long a get waits for the last node: briefly if it has a blob, and longer if it has none,
/// since the caller would then replay from the very start.
constexpr Duration kGraceWithBlob = 10ms;
constexpr Duration kGraceWithout = 250ms;

/// A put or get under way. It lives in its client's list until it calls `retire`.
struct Operation {
  virtual ~Operation() = default;
  std::function<void()> retire;
};

/// Keeps one answered link to each log node that has been used. A TLS handshake costs far more than
/// a put.
class WarmLinks {
 public:
  explicit WarmLinks(Env& env) : env_(env) {}

  std::unique_ptr<Link> take(const Address& log) {
    auto kept = idle_.extract(log);
    return kept ? std::move(kept.mapped()) : env_.dial(log);
  }

  void keep(const Address& log, std::unique_ptr<Link> link) {
    link->on_message = [this, log](const Message&) { idle_.erase(log); };
    link->on_close = [this, log](const std::string&) { idle_.erase(log); };
    idle_[log] = std::move(link);
  }

 private:
  Env& env_;
  std::map<Address, std::unique_ptr<Link>> idle_;
};

class Putting : public Operation {
 public:
  Putting(Env& env, WarmLinks& warm, const log::Roster& roster, std::vector<Address> logs,
          const Put& put, std::function<void(bool)> done)
      : env_(env),
        warm_(warm),
        rule_(log::rack_rule(roster)),
        logs_(std::move(logs)),
        sites_(log::sites_of(roster, logs_)),
        packet_(Packet::of(put)),
        done_(std::move(done)) {
    for (size_t copy = 0; copy < kCopies; ++copy) send_to_next();
    deadline_ = env_.after(kDeadline, [this] { finish(); });
  }

 private:
  bool would_count(size_t node) const {
    return holders_.empty() || rule_.witness(sites_[node]) != rule_.witness(holders_.front());
  }

  void send_to_next() {
    for (; links_.size() < logs_.size() && !would_count(links_.size()); ++settled_)
      links_.emplace_back();
    const size_t node = links_.size();
    if (node == logs_.size()) return;
    Link& link = *links_.emplace_back(warm_.take(logs_[node]));
    link.on_close = [this, node](const std::string&) { settle(node, false); };
    link.on_message = [this, node](const Message& message) {
      bool held = false;
      const bool valid = dispatch(message, [&](const PutReply& reply) { held = reply.held; });
      if (valid) warm_.keep(logs_[node], std::move(links_[node]));
      settle(node, valid && held);
    };
    link.send_packet(packet_);
    hedge_ = env_.after(kHedgeDelay, [this] { send_to_next(); });
  }

  void settle(size_t node, bool held) {
    links_[node].reset();
    const bool counts = held && would_count(node);
    if (counts) holders_.push_back(sites_[node]);
    if (!counts) send_to_next();
    if (rule_.is_enough(holders_) || ++settled_ == logs_.size()) finish();
  }

  void finish() {
    const auto done = std::move(done_);
    const bool held = holders_.size() >= std::min(kCopies, logs_.size());
    std::exchange(retire, {})();
    done(held);
  }

  Env& env_;
  WarmLinks& warm_;
  racks::Rule rule_;
  std::vector<Address> logs_;
  std::vector<racks::Site> sites_;
  Packet packet_;
  std::function<void(bool)> done_;
  std::vector<std::unique_ptr<Link>> links_;
  /// One for each witness that holds it.
  std::vector<racks::Site> holders_;
  size_t settled_ = 0;
  Pending hedge_;
  Pending deadline_;
};

/// Asks the three nodes that the name prefers, and one more for each that does not answer. A blob
/// is on two nodes, so answers from all but one show it. With fewer, it waits for the deadline; and
/// with none it goes on, since the log is out of reach as well.
class Getting : public Operation {
 public:
  Getting(Env& env, WarmLinks& warm, const std::vector<Address>& logs, Search search, Get get,
          std::function<void(std::optional<Blob>)> done)
      : env_(env), warm_(warm), search_(search), get_(std::move(get)), done_(std::move(done)) {
    for (const Address& log : logs) nodes_.push_back({log});
    ask_more(kCopies + 1);
  }

 private:
  struct Node {
    Address address;
    std::unique_ptr<Link> link;
    Pending redial;
  };

  void ask_more(size_t count) {
    for (; count > 0 && asked_ < nodes_.size(); --count) ask(nodes_[asked_++]);
    hedge_ = env_.after(kHedgeDelay, [this] { ask_more(1); });
  }

  void ask(Node& node) {
    node.link = warm_.take(node.address);
    node.link->on_close = [this, &node](const std::string&) {
      node.redial = env_.after(kRedialDelay, [this, &node] { ask(node); });
    };
    node.link->on_message = [this, &node](const Message& message) {
      if (dispatch(message, [&](const GetReply& reply) { consider(reply); })) answered(node);
    };
    node.link->send(get_);
  }

  void consider(const GetReply& reply) {
    if (!reply.found || reply.version > get_.at_most) return;
    if (!best_ || reply.version > best_->version) best_ = Blob{reply.version, reply.data};
  }

  void answered(Node& node) {
    warm_.keep(node.address, std::move(node.link));
    const bool widens = !best_ && search_ == Search::kEverywhere;
    const size_t needed = widens ? nodes_.size() : std::min(kCopies + 1, nodes_.size());
    const size_t silent = needed - std::min(++answers_, needed);
    if (widens && answers_ > 1) ask_more(1);
    if (silent == 0 || (best_ && best_->version == get_.at_most)) {
      finish();
    } else if (silent == 1) {
      deadline_ = env_.after(best_ ? kGraceWithBlob : kGraceWithout, [this] { finish(); });
    } else if (answers_ == 1) {
      deadline_ = env_.after(kDeadline, [this] { finish(); });
    }
  }

  void finish() {
    const auto done = std::move(done_);
    std::optional<Blob> best = std::move(best_);
    std::exchange(retire, {})();
    done(std::move(best));
  }

  Env& env_;
  WarmLinks& warm_;
  Search search_;
  Get get_;
  std::function<void(std::optional<Blob>)> done_;
  std::vector<Node> nodes_;
  size_t asked_ = 0;
  size_t answers_ = 0;
  std::optional<Blob> best_;
  Pending hedge_;
  Pending deadline_;
};

class LinkClient : public Client {
 public:
  LinkClient(Env& env, const log::Roster& roster, Search search) : env_(env), search_(search) {
    follow(roster);
  }

  Pending put(const std::string& name, Blob blob, std::function<void(bool)> done) override {
    refresh();
    auto [handle, guarded] = Pending::guard(std::move(done));
    const Put put{name, blob.version, blob.data, checksum(blob.data.span())};
    adopt(std::make_unique<Putting>(env_, warm_, roster_, preferred_by(name), put,
                                    std::move(guarded)));
    return std::move(handle);
  }

  Pending get(const std::string& name, uint64_t at_most,
              std::function<void(std::optional<Blob>)> done) override {
    return ask({name, at_most}, std::move(done));
  }

  Pending newest(const std::string& name, std::function<void(uint64_t)> done) override {
    return ask({name, UINT64_MAX, true}, [done = std::move(done)](std::optional<Blob> blob) {
      done(blob ? blob->version : 0);
    });
  }

 private:
  void follow(const log::Roster& roster) {
    roster_.logs = roster.logs;
    roster_.ring = roster.ring;
    roster_.racks = roster.racks;
    roster_.machines = roster.machines;
    roster_.newer = roster.newer;
  }

  /// It has no timer for this, since workers are many.
  void refresh() {
    if (const auto newer = roster_.newer ? roster_.newer() : std::nullopt) follow(*newer);
  }

  Pending ask(const Get& get, std::function<void(std::optional<Blob>)> done) {
    refresh();
    auto [handle, guarded] = Pending::guard(std::move(done));
    adopt(std::make_unique<Getting>(env_, warm_, preferred_by(get.name), search_, get,
                                    std::move(guarded)));
    return std::move(handle);
  }

  /// A name always prefers the same nodes, so that its old versions are overwritten. Machines and
  /// racks take turns among them.
  std::vector<Address> preferred_by(const std::string& name) const {
    const uint64_t seed = checksum(Bytes::copy_of(name).span());
    std::vector<Address> logs = roster_.logs;
    std::ranges::sort(logs, {}, [seed](const Address& log) {
      return checksum(Bytes::copy_of(log).span(), seed);
    });
    std::vector<Address> order;
    order.reserve(logs.size());
    for (const size_t next : racks::in_turns(log::sites_of(roster_, logs)))
      order.push_back(logs[next]);
    return order;
  }

  void adopt(std::unique_ptr<Operation> operation) {
    const auto place = operations_.insert(operations_.end(), std::move(operation));
    (*place)->retire = [this, place] { operations_.erase(place); };
  }

  Env& env_;
  log::Roster roster_;
  Search search_;
  WarmLinks warm_{env_};
  std::list<std::unique_ptr<Operation>> operations_;
};

}  // namespace

std::unique_ptr<Client> make_client(Env& env, const log::Roster& roster, Search search) {
  return std::make_unique<LinkClient>(env, roster, search);
}

}  // namespace halvard::blobs
