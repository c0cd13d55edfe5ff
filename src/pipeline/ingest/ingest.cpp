#include "pipeline/ingest/ingest.hpp"

#include <map>
#include <utility>

#include "model/instrument/joining.hpp"
#include "model/instrument/makeup.hpp"
#include "model/instrument/names.hpp"
#include "pipeline/ingest/connections/connection.hpp"
#include "pipeline/ingest/connections/etcd_echo.hpp"
#include "pipeline/ingest/connections/log_echo.hpp"
#include "pipeline/ingest/connections/makeup_check.hpp"
#include "pipeline/ingest/connections/orphaned_readings.hpp"
#include "pipeline/ingest/connections/stragglers.hpp"
#include "pipeline/ingest/connections/yield.hpp"
#include "pipeline/ingest/orders/planning.hpp"
#include "pipeline/ingest/stream/command_errand.hpp"
#include "pipeline/ingest/stream/suspension_notes.hpp"
#include "pipeline/ingest/timeline/timing_feed.hpp"
#include "storage/log/chain.hpp"
#include "storage/log/roster_watch.hpp"

namespace halvard {
namespace ingest {
namespace {

/// A link is closed if it has more commands than this under way, or leaves this much unread.
constexpr size_t kMaxLinkCommands = 2 * kMaxWaitingOrders;
constexpr size_t kMaxUnreadBytes = size_t{64} << 20;

std::vector<Address> other_ingests(const Instrument& instrument, const Address& self) {
  std::vector<Address> others = ingest_addresses(instrument);
  std::erase(others, self);
  return others;
}

class Ingest final : public Role {
 public:
  Ingest(Env& env, Instrument instrument, log::Roster roster,
         std::function<std::string(Pulse)> objection, std::function<void()> on_outgrown,
         std::function<bool()> awaits_edit)
      : env_(env),
        on_outgrown_(std::move(on_outgrown)),
        awaits_edit_(std::move(awaits_edit)),
        instrument_(std::move(instrument)),
        roster_(std::move(roster)),
        log_(log::make_client(env, roster_)),
        writer_finder_(env, other_ingests(instrument_, env.address()), streams_),
        context_{env,
                 instrument_,
                 roster_,
                 *log_,
                 writer_finder_,
                 timing_,
                 dates_,
                 sensors_,
                 std::move(objection),
                 std::bind_front(&Ingest::must_yield, this)} {
    for (SourceIndex source = 0; source < instrument_.sources.size(); ++source) {
      streams_.push_back(
          std::make_unique<Stream>(env, *log_, *blobs_, instrument_, source, timing_, dates_,
                                   std::bind_front(&SuspensionNotes::note, &suspensions_, source)));
      log_->prepare_to_write(instrument_.stream_of(source));
    }
    timing_feed_.emplace(
        env, *log_, instrument_.stream_of(kTimingSource),
        [this](const log::Delivery& entry, bool after_skip) { follow_timing(entry, after_skip); });
    env.listen([this](std::unique_ptr<Link> link) { accept(std::move(link)); });
  }

  Report report() const override {
    Report report{.name = env_.address()};
    for (const auto& stream : streams_) {
      const Report& part = report.parts.emplace_back(stream->report());
      for (const std::string& problem : part.problems) {
        report.problems.push_back(fmt::format("{}: {}", part.name, problem));
      }
    }
    report.metrics["commands_total"] = static_cast<double>(commands_);
    return report;
  }

 private:
  /// A source, a giver of commands, or another ingest.
  struct Peer {
    std::unique_ptr<Link> link;
    std::unique_ptr<Connection> connection;
    /// While it has named a source that may not join, as far as this ingest knows.
    std::unique_ptr<MakeupCheck> doubt;
    std::map<uint64_t, std::unique_ptr<CommandErrand>> commands;
    std::map<uint64_t, Pending> forwards;
    /// The source that it has named, and why that cannot be understood, if it cannot.
    std::optional<SourceIndex> source;
    std::string misfit;
    /// Its last `Yield`.
    Pulse yield_from;
    Instant yield_until = Instant::min();
  };

  bool must_yield(Pulse closed) const {
    const Instant now = env_.now();
    return now < yields_end_ && std::ranges::any_of(peers_, [&](const auto& peer) {
             return now < peer.second.yield_until && closed >= peer.second.yield_from;
           });
  }

  bool comes_before_edit(const Command& command) const {
    return command.kind == Command::Kind::kStartRun && !command.wants_ticket && awaits_edit_ &&
           awaits_edit_();
  }

  void follow_roster() {
    echo_.follow(roster_);
    for (auto& [id, peer] : peers_) {
      if (peer.connection) peer.connection->on_roster_change();
    }
  }

  void accept(std::unique_ptr<Link> link) {
    const uint64_t id = ++last_peer_;
    link->on_message = [this, id](const Message& message) {
      if (!receive(id, message)) peers_.extract(id);
    };
    link->on_close = [this, id](const std::string&) { peers_.extract(id); };
    peers_[id].link = std::move(link);
  }

  /// Returns false if the link is to be closed.
  bool receive(uint64_t id, const Message& message) {
    Peer& peer = peers_.at(id);
    bool can_judge = true;
    const bool understood = dispatch(
        message,
        [&](source::Parcel parcel) {
          if (peer.connection) peer.connection->take(std::move(parcel));
        },
        [&](const source::Ping& ping) { answer(id, ping); },
        [&](const source::AskTime& question) {
          peer.link->send(
              source::ToldTime{question, env_.clock(), env_.now().time_since_epoch().count()});
        },
        [&](const source::Open& open) {
          can_judge = !is_outgrown_ || !check_may_join(instrument_, open.source);
          if (can_judge) open_source(id, open);
        },
        [&](Command command) {
          can_judge = !is_outgrown_ || !check_command(instrument_, command);
          can_judge = can_judge && !comes_before_edit(command);
          if (can_judge) take_command(peer, std::move(command));
        },
        [&](const Yield& order) {
          if (!peer.link->peer_may(Right::kAdminister, instrument_.name)) return;
          peer.yield_from = order.end;
          peer.yield_until = yields_end_ = env_.now() + kYieldLasts;
        },
        [&](Forward forward) { take_forward(peer, std::move(forward)); });
    if (!understood && peer.source && peer.misfit.empty()) {
      hold(peer, fmt::format("Its message of type {:#06x} is malformed or unknown.", message.type));
    }
    return (understood || peer.source) && can_judge &&
           peer.commands.size() + peer.forwards.size() <= kMaxLinkCommands &&
           peer.link->backlog_bytes() <= kMaxUnreadBytes;
  }

  /// `Rejected` would make the source drop its batches, which another ingest may yet save.
  void hold(Peer& peer, std::string_view cause) {
    peer.connection.reset();
    peer.misfit = fmt::format(
        "{} This source was built with another release of the library than the cluster's, so "
        "nothing of it is saved. It keeps its batches while it runs, and for good if it has a "
        "spool.",
        cause);
    streams_[*peer.source]->complain(peer.misfit);
  }

  void answer(uint64_t id, const source::Ping& ping) {
    const Peer& peer = peers_.at(id);
    const bool is_held = !peer.misfit.empty();
    if (is_held) streams_[*peer.source]->complain(peer.misfit);
    peer.link->send(peer.connection ? peer.connection->pong() : source::Pong{is_held, peer.misfit});
    if (!ping.stamp || !peer.link->peer_may(Right::kSend, instrument_.name)) return;
    const auto reply = [this, id, answer = source::LogReached{*ping.stamp}] {
      if (const auto found = peers_.find(id); found != peers_.end())
        found->second.link->send(answer);
    };
    const auto source = peer.connection ? peer.source : instrument_.find_source(ping.source);
    if (source && streams_[*source]->entry_composer() != nullptr) return echo_.ask(reply);
    // An ingest that does not write the stream is of use only if it could take it over.
    echo_.ask([this, reply] { etcd_echo_.ask(reply); });
  }

  std::optional<std::string> check_right(const Link& link, Right right, const char* deed) const {
    if (link.peer_may(right, instrument_.name)) return std::nullopt;
    return fmt::format("{} may not {} {}", link.peer_name(), deed, instrument_.name);
  }

  /// A rejection is final, so the log must first confirm the makeup that it goes by.
  void reject_name(uint64_t id, const std::string& cause) {
    std::unique_ptr<MakeupCheck>& doubt = peers_.at(id).doubt;
    if (doubt) return;
    doubt = std::make_unique<MakeupCheck>(env_, *log_, instrument_, [=, this](uint32_t makeup) {
      if (makeup > instrument_.makeup) return (void)peers_.extract(id);
      peers_.at(id).link->send(source::Rejected{cause});
      peers_.at(id).doubt.reset();
    });
  }

  void open_source(uint64_t id, const source::Open& open) {
    Peer& peer = peers_.at(id);
    auto cause = check_right(*peer.link, Right::kSend, "send data to");
    // One that was connected is told which of its batches were saved.
    if (!cause) {
      cause = open.established ? check_source_name(instrument_, open.source)
                               : check_may_join(instrument_, open.source);
      if (cause) return reject_name(id, *cause);
    }
    if (!cause && open.session == 0) cause = "a source needs a session";
    if (cause) return peer.link->send(source::Rejected{*cause});
    const SourceIndex source = *instrument_.find_source(open.source);
    peer.source = source;
    if (open.protocol != source::kProtocol) {
      return hold(peer, fmt::format("It speaks protocol {}, and the cluster speaks {}.",
                                    open.protocol, source::kProtocol));
    }
    peer.misfit.clear();

    const int64_t now = env_.now().time_since_epoch().count();
    if (!open.stamp || open.patience_ns < 0 || *open.stamp < now - open.patience_ns) {
      return peer.link->send(source::Challenge{now});
    }
    peer.connection.reset();
    peer.connection =
        std::make_unique<Connection>(context_, *peer.link, *streams_[source], source, open);
  }

  /// The stream that a checked command goes into.
  SourceIndex stream_of(const Command& command) const {
    return command.kind == Command::Kind::kCloseSource ||
                   command.kind == Command::Kind::kSuspendSource || is_a_senders(command)
               ? *instrument_.find_source(command.name)
               : kTimingSource;
  }

  void take_command(Peer& peer, Command command) {
    if (!command.wants_ticket) ++commands_;
    Link& link = *peer.link;
    // The cluster's own processes pass on the name of whoever they act for.
    if (command.by.empty() || !link.peer_is_member()) {
      command.by = link.peer_name();
    }
    auto cause = overrides_sources(command)
                     ? check_right(link, Right::kAdminister, "close a source of")
                     : check_right(link, Right::kSteer, "steer");
    if (is_a_senders(command)) cause = check_right(link, Right::kSend, "send data to");
    if (!cause) cause = check_command(instrument_, command);
    if (cause) return link.send(CommandReply{.id = command.id, .error = *cause});

    const uint64_t id = command.id;
    if (peer.commands.contains(id)) return;
    const SourceIndex stream = stream_of(command);
    peer.commands[id] = std::make_unique<CommandErrand>(writer_finder_, instrument_,
                                                        WriterTask{stream, std::move(command)},
                                                        [&peer, id](const CommandReply& reply) {
                                                          peer.link->send(reply);
                                                          peer.commands.erase(id);
                                                        });
  }

  bool sound(const WriterTask& order) const {
    if (order.described || order.retires) {
      return !order.join && !order.restart && order.command.kind == Command().kind &&
             order.stream != kTimingSource && order.stream < streams_.size();
    }
    if (order.restart) {
      return !order.join && order.stream != kTimingSource && order.stream < streams_.size() &&
             order.restart <= kLastEra;
    }
    if (order.join) {
      return order.stream == kTimingSource && order.command.kind == Command().kind &&
             order.join->source != kTimingSource && order.join->source < streams_.size();
    }
    return !check_command(instrument_, order.command) && order.stream == stream_of(order.command);
  }

  void take_forward(Peer& peer, Forward forward) {
    const uint64_t ticket = forward.ticket;
    if (!peer.link->peer_is_member() || !sound(forward.order) ||
        !streams_[forward.order.stream]->held() || streams_[forward.order.stream]->congested()) {
      return peer.link->send(Forwarded{ticket});
    }
    peer.link->send(Accepted{ticket});
    Stream& stream = *streams_[forward.order.stream];
    peer.forwards[ticket] =
        stream.submit(std::move(forward.order), [&peer, ticket](std::optional<CommandReply> reply) {
          peer.link->send(Forwarded{ticket, std::move(reply)});
          peer.forwards.erase(ticket);
        });
  }

  void follow_timing(const log::Delivery& entry, bool after_skip) {
    if (after_skip) timing_ = {};
    const std::optional<Record> record = decode<Record>(entry.head);
    if (!record) return;
    sensors_.follow(*record, after_skip);
    if (after_skip || era_of(record->closed) != dates_.era()) {
      dates_ = PulseDates(instrument_.pulse_hz, era_of(record->closed));
    }
    dates_.follow(*record);
    dates_.keep_last(kKeptDates);
    stragglers_.follow(era_of(record->closed));
    stragglers_.sign_off_retired(*record);
    if (record->ordered) is_outgrown_ = record->ordered->makeup > instrument_.makeup;
    if (is_outgrown_ && on_outgrown_) std::exchange(on_outgrown_, {})();
    if (!timing_.follow(instrument_, *record, env_.now())) return;
    for (auto& [id, peer] : peers_) {
      if (peer.connection) peer.connection->on_timing();
    }
    for (const auto& stream : streams_) stream->on_timing();
    orphans_.look_later();
  }

  Env& env_;
  std::function<void()> on_outgrown_;
  std::function<bool()> awaits_edit_;
  /// The log has a later makeup. What this one would refuse may be about a source of that, so it
  /// closes the link instead, and the sender turns to another ingest or to its successor.
  bool is_outgrown_ = false;
  Instrument instrument_;
  log::Roster roster_;
  log::RosterWatch roster_watch_{env_, roster_, [this] { follow_roster(); }};
  std::unique_ptr<log::Client> log_;
  std::unique_ptr<blobs::Client> blobs_ = blobs::make_client(env_, roster_);
  LogEcho echo_{env_, roster_, instrument_.stream_of(kTimingSource)};
  EtcdEcho etcd_echo_{env_, log::chain_key(instrument_.stream_of(kTimingSource))};
  PulseDates dates_{instrument_.pulse_hz, 0};
  std::vector<std::unique_ptr<Stream>> streams_;
  WriterFinder writer_finder_;
  SuspensionNotes suspensions_{instrument_, writer_finder_, streams_};
  Stragglers stragglers_{env_, *log_, instrument_, writer_finder_};
  TimingView timing_;
  OrphanedReadings orphans_{env_, *log_, instrument_, timing_, writer_finder_};
  KnownSensors sensors_{env_, *log_, instrument_};
  Context context_;
  std::optional<TimingFeed> timing_feed_;
  std::map<uint64_t, Peer> peers_;
  Instant yields_end_ = Instant::min();
  uint64_t last_peer_ = 0;
  uint64_t commands_ = 0;
};

}  // namespace
}  // namespace ingest

std::unique_ptr<Role> make_ingest(Env& env, Instrument instrument, log::Roster roster,
                                  std::function<std::string(Pulse)> objection,
                                  std::function<void()> on_outgrown,
                                  std::function<bool()> awaits_edit) {
  return std::make_unique<ingest::Ingest>(env, std::move(instrument), std::move(roster),
                                          std::move(objection), std::move(on_outgrown),
                                          std::move(awaits_edit));
}

}  // namespace halvard
