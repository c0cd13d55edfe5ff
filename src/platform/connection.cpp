#include "platform/connection.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "platform/link_threads.hpp"
#include "platform/moved_socket.hpp"

namespace halvard::shell {
namespace {

/// Read along with the end of a body. Small messages come in bulk through it, and are copied out.
constexpr size_t kScratchBytes = size_t{16} << 10;
/// Other links get their turn after this many reads. Each may bring a whole pulse, so with more a
/// process that takes in backlogs would look silent.
constexpr int kReadsPerTurn = 2;
constexpr size_t kPiecesPerWrite = 256;
/// Past this, copying costs more than the system call, and the peer may as well start reading.
constexpr size_t kMaxGatheredBytes = size_t{128} << 10;
/// Such a message takes longer to encrypt and send than another thread takes to wake.
constexpr size_t kLargeMessageBytes = size_t{32} << 10;
/// How long a dropped link goes on trying to send what was queued.
constexpr Duration kLinger = 1s;

/// `worker`, of `powder/worker-041`.
std::string role_of(std::string_view name) {
  name.remove_prefix(name.rfind('/') + 1);
  const std::string role(name.substr(0, name.find_first_not_of("abcdefghijklmnopqrstuvwxyz")));
  return role.empty() ? "client" : role;
}

}  // namespace

class Connection::Handle final : public Link {
 public:
  explicit Handle(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}
  ~Handle() override {
    connection_->link_ = nullptr;
    connection_->linger();
  }
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;

  void send_packet(Packet packet) override { connection_->send(std::move(packet)); }
  void gather_sends() override { connection_->gathers_ = true; }
  size_t backlog_bytes() const override { return connection_->backlog_bytes(); }
  uint64_t received_bytes() const override {
    return connection_->moved_ ? connection_->moved_->received_bytes()
                               : connection_->received_bytes_.load();
  }
  void set_reading(bool reading) override {
    connection_->reading_ = reading;
    if (reading) connection_->schedule_read();
  }
  std::string peer_name() const override { return connection_->peer_.name; }
  bool peer_is_member() const override { return connection_->member_; }
  bool peer_may(Right right, std::string_view instrument) const override {
    // Only a gateway keeps a token to its proposals.
    return connection_->peer_.proposals.empty() && connection_->peer_.may(right, instrument);
  }

  bool is_dialling() const { return connection_->dialling; }

 private:
  std::shared_ptr<Connection> connection_;
};

bool Connection::awaits_machine(const Link& link) {
  return dynamic_cast<const Handle&>(link).is_dialling();
}

Connection::~Connection() {
  if (listed_gauge_) loop_.gauges.erase(*listed_gauge_);
  release_moved(false);
  if (channel_) channel_->close({});
}

std::unique_ptr<Link> Connection::make_link() {
  auto link = std::make_unique<Handle>(shared_from_this());
  link_ = link.get();
  return link;
}

void Connection::attach(std::shared_ptr<Channel> channel) {
  channel_ = std::move(channel);
  if (phase_ == Phase::kClosed) return channel_->close({});
  list_gauge();
  schedule_read();
  const bool had_backlog = outbox_.bytes() > 0;
  write();
  if (had_backlog && outbox_.bytes() == 0) notify_drained();
}

void Connection::admit_member(const std::string& name) {
  peer_ = {name, {{Right::kAdminister, "*"}}};
  member_ = true;
  traffic_ = &loop_.traffic[role_of(name)];
  inbox.max_message_bytes = kMaxMessageBytes;
  inbox.from_member = true;
  list_gauge();
}

void Connection::admit_outsider(Principal principal) {
  peer_ = std::move(principal);
  traffic_ = &loop_.traffic["outsider"];
  inbox.max_message_bytes = kMaxOutsiderMessageBytes;
  list_gauge();
}

void Connection::list_gauge() {
  if (listed_gauge_ || traffic_ == nullptr || !channel_ || !channel_->gauge()) return;
  listed_gauge_ = loop_.gauges.emplace(peer_.name, channel_->gauge());
}

void Connection::send(Packet packet) {
  if (!open()) return;
  const size_t size = outbox_.push(std::move(packet));
  if (size > kMaxMessageBytes) {
    return fail(fmt::format("a message of {} bytes is too large to send", size));
  }
  const size_t backlog = outbox_.bytes() + (moved_ ? moved_->backlog_bytes(false) : 0);
  if (backlog > (member_ ? kMaxBacklogBytes : kMaxOutsiderBacklogBytes)) {
    return fail("the peer has fallen too far behind");
  }
  move_socket_if_large(size);
  if ((!channel_ && !moved_) || write_scheduled_) return;
  if (!gathers_ || outbox_.bytes() > kMaxGatheredBytes) return write();
  if (std::exchange(gathered_write_posted_, true)) return;
  loop_.post([self = shared_from_this()] {
    self->gathered_write_posted_ = false;
    if (self->open() && !self->write_scheduled_) self->write();
  });
}

void Connection::write() {
  if (moved_) {
    if (outbox_.bytes() == 0) return;
    traffic_->sent += outbox_.bytes();
    return moved_->send(std::exchange(outbox_, {}));
  }
  std::array<iovec, kPiecesPerWrite> pieces;  // NOLINT(*-member-init)
  while (outbox_.bytes() > 0) {
    const size_t count = channel_->write(outbox_.peek(pieces));
    if (count == 0) break;
    outbox_.consume(count);
    if (traffic_ != nullptr) traffic_->sent += count;
  }
  // The reading side reports the failure, after the messages that came before it.
  if (channel_->write_failed()) outbox_ = {};
  if (outbox_.bytes() == 0 && channel_->flush()) {
    if (phase_ == Phase::kLingering) channel_->finish_writing();
    return;
  }
  write_scheduled_ = true;
  channel_->when_writable([this, self = shared_from_this()] {
    write_scheduled_ = false;
    write();
    report_progress();
    if (!write_scheduled_ && !channel_->write_failed()) notify_drained();
  });
}

size_t Connection::backlog_bytes() const {
  const bool tell = link_ != nullptr && link_->on_drained;
  return outbox_.bytes() + (moved_ ? moved_->backlog_bytes(tell) : 0);
}

void Connection::move_socket_if_large(size_t message_bytes) {
  if (message_bytes < kLargeMessageBytes || loop_.link_threads == nullptr || !channel_ ||
      traffic_ == nullptr || move_posted_ || !loop_.link_threads->are_wanted()) {
    return;
  }
  move_posted_ = true;
  // Later, since this may be the middle of a read.
  loop_.post([this, self = shared_from_this()] {
    if (!open()) return;
    traffic_->sent += outbox_.bytes();
    moved_ = std::make_shared<MovedSocket>(*this, loop_.link_threads->next());
    moved_->start(*this);
    write_scheduled_ = read_scheduled_ = false;
  });
}

void Connection::release_moved(bool linger) {
  if (!moved_) return;
  received_bytes_ = moved_->received_bytes();
  std::exchange(moved_, nullptr)->close(linger);
}

void Connection::schedule_read() {
  if (read_scheduled_ || (!channel_ && !moved_)) return;
  read_scheduled_ = true;
  loop_.post([self = shared_from_this()] { self->read(); });
}

void Connection::read() {
  if (!channel_) {
    read_scheduled_ = false;
    return read_moved();
  }
  deliver();
  bool more = true;
  for (int turn = 0; turn < kReadsPerTurn && more && reading_ && phase_ != Phase::kClosed; ++turn) {
    more = read_once();
    report_progress();
  }
  read_scheduled_ = false;
  if (!reading_ || phase_ == Phase::kClosed) return;
  if (!channel_->failure().empty()) return fail(channel_->failure());
  if (more) return schedule_read();
  read_scheduled_ = true;
  channel_->when_readable([self = shared_from_this()] { self->read(); });
}

/// Returns whether there may be more to read.
bool Connection::read_once() {
  std::array<uint8_t, kScratchBytes> scratch;  // NOLINT(*-member-init)
  const std::span<uint8_t> gap = open() ? inbox.gap() : std::span<uint8_t>();
  const std::array<iovec, 2> into{{{gap.data(), gap.size()}, {scratch.data(), scratch.size()}}};
  const size_t count = channel_->read(into);
  if (count == 0) return false;
  loop_.note_input();
  received_bytes_ += count;
  if (open()) {
    const size_t direct = std::min(count, gap.size());
    inbox.fill_gap(direct);
    // One message at a time, because the greeting changes the limit for those behind it.
    std::span<const uint8_t> rest(scratch.data(), count - direct);
    for (deliver(); !rest.empty() && open(); deliver()) rest = inbox.take(rest);
    if (!inbox.error().empty()) refuse(inbox.error());
  }
  if (traffic_ != nullptr) traffic_->received += count;
  return count == gap.size() + scratch.size();
}

void Connection::read_moved() {
  deliver();
  if (!moved_ || !reading_) return;
  MovedSocket::News news = moved_->take_news();
  const uint64_t received = moved_->received_bytes();
  traffic_->received += received - received_bytes_.exchange(received);
  loop_.note_input();
  inbox.messages = std::move(news.messages);
  deliver();
  if (!news.failure || !reading_ || !open()) return;
  notify_closed(*news.failure);
  linger();
}

void Connection::deliver() {
  while (!on_progress_ && open() && reading_ && !inbox.messages.empty()) {
    const Message message = std::move(inbox.messages.front());
    inbox.messages.pop_front();
    move_socket_if_large(message.body.size());
    // The callbacks are copied, since they may replace themselves or destroy the link.
    if (intercept && std::function(intercept)(message)) continue;
    if (link_ != nullptr && link_->on_message) std::function(link_->on_message)(message);
  }
}

void Connection::report_progress() {
  if (on_progress_) on_progress_(*this);
}

void Connection::notify_drained() {
  if (open() && link_ != nullptr && link_->on_drained) std::function(link_->on_drained)();
}

void Connection::notify_closed(const std::string& reason) {
  if (!open()) return;
  failure_ = reason;
  report_progress();
  loop_.post([self = shared_from_this(), reason] {
    if (self->link_ != nullptr && self->link_->on_close) {
      std::function(self->link_->on_close)(reason);
    }
  });
}

void Connection::fail(const std::string& reason) {
  notify_closed(reason);
  close();
}

void Connection::refuse(const std::string& reason, bool for_now) {
  send(Packet::of(Refusal{reason, for_now}));
  notify_closed(reason);
  linger();
}

void Connection::linger() {
  if (!open()) return;
  if (moved_) {
    write();
    release_moved(true);
    return close();
  }
  // Input is read and dropped until the peer closes: closing on unread input would reset the
  // connection, and could cost the peer the last messages.
  phase_ = Phase::kLingering;
  inbox = {};
  reading_ = true;
  lingering_ = loop_.after(kLinger, [self = shared_from_this()] { self->close(); });
  if (channel_ && !write_scheduled_) write();
  schedule_read();
}

void Connection::close() {
  phase_ = Phase::kClosed;
  release_moved(false);
  outbox_ = {};
  inbox = {};
  opening.reset();
  lingering_.cancel();
  if (channel_) channel_->close({});
}

}  // namespace halvard::shell
