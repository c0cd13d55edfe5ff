#include <algorithm>
#include <array>

#include "sim/state.hpp"

namespace halvard::sim {
namespace {

/// What the two kernels hold before a sender sees a backlog.
constexpr size_t kSocketBufferBytes = size_t{256} << 10;
/// When TCP's keep-alive would notice a peer that vanished.
constexpr Duration kKeepAlive = 10s;
/// Links take turns on a limited wire with so many bytes.
constexpr size_t kTurnBytes = size_t{16} << 10;
/// Between hosts: the largest packet, what a link may have on its way, and what TCP and TLS take to
/// open one.
constexpr uint64_t kPacketBytes = 60'000;
constexpr uint64_t kWindowBytes = uint64_t{512} << 10;
constexpr Duration kHandshake = 8ms;
constexpr Duration kWithinHost = 50us;
/// Up to so many bytes, a real peer may put its acknowledgement off.
constexpr size_t kSegmentBytes = 1448;
/// TCP keeps a full port's queue about this short, and the rest waits in each link's own socket.
/// Behind a longer one every link has the least window, so links share the port evenly.
constexpr Duration kCommonQueue = 10ms;
constexpr uint64_t kLeastWindowBytes = 4 * kSegmentBytes;
/// TCP makes a packet no larger than what passes in this time.
constexpr Duration kPacketTime = 1ms;

/// What a sender's kernel knows of one direction of a link.
class Acknowledgements {
 public:
  void note_written(size_t bytes, Instant now) {
    if (now != written_at_) last_bytes_ = 0;
    last_bytes_ += bytes;
    written_at_ = now;
    awaited_.emplace_back(written_ += bytes, now);
  }
  void note_acknowledged(size_t bytes, Duration took, Instant now) {
    acknowledged_ += bytes;
    while (!awaited_.empty() && awaited_.front().first <= acknowledged_) awaited_.pop_front();
    round_trip_ += (took - round_trip_) / (acknowledged_at_ ? 8 : 1);
    acknowledged_at_ = now;
  }
  std::optional<PathState> state(Instant now) const {
    if (!acknowledged_at_) return std::nullopt;
    return PathState{
        .round_trip = round_trip_,
        .acknowledged_ago = now - *acknowledged_at_,
        .written_ago = now - (awaited_.empty() ? written_at_ : awaited_.front().second),
        .awaits_acknowledgement = !awaited_.empty(),
        .sparse = std::max<uint64_t>(last_bytes_, written_ - acknowledged_) <= kSegmentBytes};
  }

 private:
  uint64_t written_ = 0;
  uint64_t acknowledged_ = 0;
  size_t last_bytes_ = 0;
  Instant written_at_;
  /// Where each write ends.
  std::deque<std::pair<uint64_t, Instant>> awaited_;
  std::optional<Instant> acknowledged_at_;
  Duration round_trip_{};
};

}  // namespace

/// Both ends of a link. Side 0 dialled.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  struct Item {
    enum Kind { kOpen, kMessage, kClose } kind = kMessage;
    Message message;
    Instant due;
    /// What has yet to pass a limited wire.
    size_t unsent_bytes = 0;
    /// Between hosts, it has come once so many of the link's bytes have.
    uint64_t ends_at = 0;
  };

  struct End {
    Process* process = nullptr;
    Link* link = nullptr;
    bool closed = false;
    bool reading = true;
    /// On its way to this end.
    std::deque<Item> inbound;
    size_t inbound_bytes = 0;
    bool on_the_wire = false;
    /// Of that turn: its size, and when it will have passed the sender's port and this end's.
    size_t turn_bytes = 0;
    Instant sent_at;
    Instant received_at;
    uint64_t received_bytes = 0;
    /// Between hosts: how many weighted bytes have reached each step of their way to this end.
    uint64_t pushed = 0;
    uint64_t launched = 0;
    uint64_t arrived = 0;
    /// Of what passes a port on its way to this end.
    Acknowledgements acknowledgements;
    Instant turn_began_at;
  };

  Connection(World::State& world, Process* from, Process* to) : world_(world) {
    ends[0].process = from;
    ends[1].process = to;
  }

  void push(size_t side, Item::Kind kind, Message message = {}, Duration extra = {}) {
    End& end = ends.at(side);
    if (end.closed) return;
    ++world_.counts.messages;
    if (has_hosts()) return push_on_hosts(side, {kind, std::move(message), world_.now + extra});
    Instant due = world_.now + extra + world_.latency();
    if (end.process != nullptr) due += world_.between({}, end.process->slowness);
    if (!end.inbound.empty()) due = std::max(due, end.inbound.back().due);
    end.inbound_bytes += message.body.size();
    const size_t unsent_bytes = limited(side) ? message.body.size() : 0;
    end.inbound.push_back({kind, std::move(message), due, unsent_bytes});
    if (unsent_bytes > 0) end.acknowledgements.note_written(unsent_bytes, world_.now);
    pump_at(due, side);
  }

  void pump_at(Instant when, size_t side) {
    world_.at(when, [self = shared_from_this(), side] { self->pump(side); });
  }

  size_t backlog_from(size_t side) const {
    const size_t bytes = ends.at(1 - side).inbound_bytes;
    return bytes > kSocketBufferBytes ? bytes - kSocketBufferBytes : 0;
  }

  void hang_up(size_t side) {
    End& end = ends.at(side);
    end.link = nullptr;
    end.closed = true;
    end.inbound.clear();
    end.inbound_bytes = 0;
    const bool silent = end.process != nullptr && end.process->died_silently;
    if (silent) drop_inbound(1 - side);
    push(1 - side, Item::kClose, {}, silent ? kKeepAlive : Duration{});
  }

  /// A packet has reached an end that no longer exists, and its machine says so.
  void reset(size_t side) {
    drop_inbound(side);
    push(side, Item::kClose);
  }

  /// Call it again whenever the turn's times change.
  void await_turn(size_t side) {
    const auto ends_at = [](const End& end) { return std::max(end.sent_at, end.received_at); };
    world_.at(std::max(ends_at(ends.at(side)), world_.now),
              [self = shared_from_this(), side, ends_at] {
                End& end = self->ends.at(side);
                if (!end.on_the_wire || ends_at(end) > self->world_.now) return;
                end.on_the_wire = false;
                end.received_bytes += end.turn_bytes;
                end.acknowledgements.note_acknowledged(
                    end.turn_bytes, self->world_.now - end.turn_began_at, self->world_.now);
                self->pump(side);
              });
  }

  /// Acknowledgements take no time here, so only the queues on the way there are seen.
  std::optional<PathState> path_from(size_t side) const {
    const End& end = ends.at(1 - side);
    if (end.closed || (!has_hosts() && (!limited(1 - side) || held(1 - side)))) return std::nullopt;
    std::optional<PathState> path = end.acknowledgements.state(world_.now);
    if (!path) return std::nullopt;
    path->peer = end.process->address;
    path->least_round_trip = world_.most_latency;
    return path;
  }

  std::array<End, 2> ends;

 private:
  void drop_inbound(size_t side) {
    ends.at(side).inbound.clear();
    ends.at(side).inbound_bytes = 0;
  }

  bool has_hosts() const {
    return std::ranges::all_of(ends, [](const End& end) {
      return end.process != nullptr && end.process->host != nullptr;
    });
  }

  Host& host_at(size_t side) const { return *ends.at(side).process->host; }

  bool hosts_are_parted() const {
    return has_hosts() && &host_at(0) != &host_at(1) && (host_at(0).cut_off || host_at(1).cut_off);
  }

  void push_on_hosts(size_t side, Item item) {
    End& end = ends.at(side);
    Host& from = host_at(1 - side);
    item.due += kWithinHost;
    if (&from != &host_at(side)) {
      if (item.kind == Item::kOpen) item.due += kHandshake;
      const size_t bytes = from.weight_of(item.message.body.size());
      ++from.sent[item.message.type].messages;
      from.sent[item.message.type].bytes += bytes;
      item.ends_at = end.pushed += bytes;
      end.acknowledgements.note_written(bytes, world_.now);
    }
    end.inbound_bytes += item.message.body.size();
    pump_at(end.inbound.emplace_back(std::move(item)).due, side);
  }

  uint64_t bytes_in(Duration time) const {
    const double rate = std::min(host_at(0).bytes_per_second, host_at(1).bytes_per_second);
    return std::max<uint64_t>(static_cast<uint64_t>(rate * to_seconds(time)), kSegmentBytes);
  }

  uint64_t packet_bytes() const { return std::min(bytes_in(kPacketTime), kPacketBytes); }

  uint64_t window_bytes() const {
    const bool full = std::max(host_at(0).free_at, host_at(1).free_at) > world_.now + kCommonQueue;
    return std::clamp(full ? packet_bytes() : bytes_in(kCommonQueue), kLeastWindowBytes,
                      kWindowBytes);
  }

  /// Sends packets through both hosts' queues, as far as the link's window allows.
  void launch(size_t side) {
    End& end = ends.at(side);
    while (end.launched < end.pushed && end.launched - end.arrived < window_bytes() &&
           !hosts_are_parted()) {
      const uint64_t bytes = std::min(end.pushed - end.launched, packet_bytes());
      end.launched += bytes;
      const auto arrive = [self = shared_from_this(), side, bytes, since = world_.now] {
        const Instant now = self->world_.now;
        self->ends.at(side).arrived += bytes;
        self->ends.at(side).received_bytes += bytes;
        self->ends.at(side).acknowledgements.note_acknowledged(bytes, now - since, now);
        self->pump(side);
      };
      world_.at(host_at(1 - side).carry(world_.now, bytes) + world_.latency(),
                [this, side, bytes, arrive] {
                  world_.at(host_at(side).carry(world_.now, bytes), arrive);
                });
    }
  }

  bool held(size_t side) const {
    const End& end = ends.at(side);
    const Process* sender = ends.at(1 - side).process;
    if (end.process == nullptr) return false;
    return end.process->paused || end.process->died_silently || !end.reading ||
           hosts_are_parted() ||
           (sender != nullptr && world_.is_cut(sender->address, end.process->address));
  }

  bool limited(size_t side) const {
    const Process* from = ends.at(1 - side).process;
    const Process* to = ends.at(side).process;
    return from != nullptr && to != nullptr && !(from->bypasses_port && to->bypasses_port) &&
           from->outward.bytes_per_second + to->inward.bytes_per_second > 0;
  }

  /// Puts the link's next turn on the wires.
  void transmit(size_t side) {
    End& end = ends.at(side);
    size_t bytes = 0;
    for (Item& item : end.inbound) {
      if (item.due > world_.now || bytes == kTurnBytes) break;
      const size_t part = std::min(item.unsent_bytes, kTurnBytes - bytes);
      item.unsent_bytes -= part;
      bytes += part;
    }
    end.on_the_wire = true;
    end.turn_bytes = bytes;
    end.turn_began_at = world_.now;
    end.sent_at = ends.at(1 - side).process->outward.carry(world_.now, bytes);
    end.received_at = end.process->inward.carry(world_.now, bytes);
    await_turn(side);
  }

  void pump(size_t side) {
    End& end = ends.at(side);
    launch(side);
    while (!end.inbound.empty() && end.inbound.front().due <= world_.now && !held(side) &&
           !end.on_the_wire && end.inbound.front().ends_at <= end.arrived) {
      if (end.inbound.front().unsent_bytes > 0) return transmit(side);
      const Item item = std::move(end.inbound.front());
      end.inbound.pop_front();
      const bool backlogged = backlog_from(1 - side) > 0;
      end.inbound_bytes -= item.message.body.size();
      if (!limited(side) && item.ends_at == 0) end.received_bytes += item.message.body.size();
      if (backlogged && backlog_from(1 - side) == 0) tell_drained(1 - side);
      world_.guarded(end.process, [&] { deliver(side, item); });
    }
  }

  void tell_drained(size_t side) {
    world_.in_process(*ends.at(side).process, {}, [self = shared_from_this(), side] {
      const Link* link = self->ends.at(side).link;
      if (link != nullptr && link->on_drained) std::function(link->on_drained)();
    });
  }

  void deliver(size_t side, const Item& item);

  World::State& world_;
};

namespace {

class SimLink : public Link {
 public:
  SimLink(World::State& world, std::shared_ptr<Connection> connection, size_t side)
      : world_(world), connection_(std::move(connection)), side_(side) {
    connection_->ends.at(side_).link = this;
    listed_ = links().emplace(links().end(), connection_.get(), side_);
  }
  ~SimLink() override {
    links().erase(listed_);
    connection_->hang_up(side_);
  }

  void send_packet(Packet packet) override {
    if (connection_->ends.at(side_).closed) return;
    const Connection::End& peer = connection_->ends.at(1 - side_);
    if (peer.closed && peer.process != nullptr && peer.process->env &&
        !connection_->ends.at(side_).inbound.empty() &&
        connection_->ends.at(side_).inbound.back().due > world_.now + 1s) {
      connection_->reset(side_);
    }
    Message message{packet.type, Bytes::join(packet.body)};
    if (const auto& tamper = connection_->ends.at(side_).process->tamper) tamper(message);
    connection_->push(1 - side_, Connection::Item::kMessage, std::move(message));
  }
  size_t backlog_bytes() const override { return connection_->backlog_from(side_); }
  uint64_t received_bytes() const override { return connection_->ends.at(side_).received_bytes; }
  void set_reading(bool reading) override {
    connection_->ends.at(side_).reading = reading;
    if (reading) connection_->pump_at(world_.now, side_);
  }
  std::string peer_name() const override {
    const Process* peer = connection_->ends.at(1 - side_).process;
    return peer != nullptr ? peer->address : "";
  }
  bool peer_may(Right /*right*/, std::string_view /*instrument*/) const override { return true; }

 private:
  decltype(Process::links)& links() { return connection_->ends.at(side_).process->links; }

  World::State& world_;
  std::shared_ptr<Connection> connection_;
  size_t side_;
  decltype(Process::links)::iterator listed_;
};

}  // namespace

void Connection::deliver(size_t side, const Item& item) {
  End& end = ends.at(side);
  world_.fingerprint = world_.fingerprint * 1099511628211U + item.message.type +
                       item.message.body.size() +
                       static_cast<uint64_t>(world_.now.time_since_epoch().count());
  if (item.kind == Item::kOpen) {
    if (end.process != nullptr && end.process->accept) {
      end.process->accept(std::make_unique<SimLink>(world_, shared_from_this(), side));
    } else {
      hang_up(side);
    }
  } else if (item.kind == Item::kClose) {
    end.closed = true;
    drop_inbound(side);
    // The callbacks are copied, since they may destroy the link.
    if (end.link != nullptr && end.link->on_close) {
      std::function(end.link->on_close)("connection closed");
    }
  } else if (end.link != nullptr && end.link->on_message) {
    std::function(end.link->on_message)(item.message);
  }
}

std::unique_ptr<Link> dial(World::State& world, Process& from, const Address& to) {
  ++world.counts.dials;
  const auto found = world.processes.find(to);
  auto connection = std::make_shared<Connection>(
      world, &from, found == world.processes.end() ? nullptr : &found->second);
  world.connections.push_back(connection);
  connection->push(1, Connection::Item::kOpen);
  return std::make_unique<SimLink>(world, connection, 0);
}

std::vector<PathState> read_paths(const Process& process) {
  std::vector<PathState> paths;
  for (const auto& [connection, side] : process.links) {
    if (std::optional<PathState> path = connection->path_from(side))
      paths.push_back(std::move(*path));
  }
  return paths;
}

void retry_connections(World::State& world) {
  world.connections.remove_if([](const auto& weak) { return weak.expired(); });
  for (const auto& weak : world.connections) {
    const auto connection = weak.lock();
    for (const size_t side : {0U, 1U}) {
      if (!connection->ends.at(side).inbound.empty()) {
        connection->pump_at(world.now + world.latency(), side);
      }
    }
  }
}

void set_rate(World::State& world, Process& process, double bytes_per_second) {
  const double stretch =
      bytes_per_second == 0 ? 0 : process.outward.bytes_per_second / bytes_per_second;
  const auto retime = [&](Instant& at) {
    if (at > world.now) at = world.now + duration_cast<Duration>((at - world.now) * stretch);
  };
  for (Wire* wire : {&process.outward, &process.inward}) {
    wire->bytes_per_second = bytes_per_second;
    retime(wire->free_at);
  }
  for (const auto& weak : world.connections) {
    const auto connection = weak.lock();
    for (const size_t side : {0U, 1U}) {
      if (!connection || !connection->ends.at(side).on_the_wire) continue;
      Connection::End& end = connection->ends.at(side);
      const bool sends = connection->ends.at(1 - side).process == &process;
      if (sends) retime(end.sent_at);
      if (end.process == &process) retime(end.received_at);
      if (sends || end.process == &process) connection->await_turn(side);
    }
  }
}

void reset_connections(World::State& world, const Process& process) {
  for (const auto& weak : world.connections) {
    const auto connection = weak.lock();
    if (connection &&
        (connection->ends[0].process == &process || connection->ends[1].process == &process)) {
      connection->reset(0);
      connection->reset(1);
    }
  }
}

}  // namespace halvard::sim
