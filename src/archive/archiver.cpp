#include "archive/archiver.hpp"

#include <algorithm>

#include "archive/file_service.hpp"
#include "archive/keeper.hpp"
#include "archive/legacies.hpp"
#include "archive/reading_room.hpp"
#include "archive/shredder.hpp"
#include "log/chain.hpp"
#include "runtime/lobby.hpp"
#include "store/faults.hpp"

namespace halvard::archive {
namespace {

constexpr Duration kTick = 1s;
/// The streams are secured once a tick, in this many groups, so that the disk meets no burst.
constexpr size_t kTurns = 10;
constexpr Duration kChainCheck = 5s;
constexpr size_t kMaxTicksKept = 600;
/// More than a log node's reserve, so that on a shared disk the archive stops first.
constexpr uint64_t kLeftToOthersBytes = uint64_t{2} << 30;
/// The alarm comes when less than this part of the archive is free, or this little time is left.
constexpr double kLowFraction = 0.2;
constexpr double kLowSeconds = 120;

class Archiver : public Role {
 public:
  Archiver(Env& env, Options options)
      : env_(env),
        options_(std::move(options)),
        vault_(open_vault(options_.file_system, options_.directory, options_.instruments,
                          options_.streams, options_.chunk_limits)),
        reading_room_(make_reading_room(env, vault_)),
        port_(log::make_archive_port(env, *reading_room_, options_.roster)),
        file_service_(env, vault_),
        lobby_(env, std::bind_front(&Archiver::admit, this)),
        legacies_(env, own_legacies()),
        context_{env, *port_, vault_} {
    set_room(vault_->files->free_bytes(vault_->directory));
    for (const Instrument& instrument : options_.instruments) {
      for (const std::string& stream : streams_of(instrument)) {
        if (keeps(stream)) keepers_.try_emplace(stream, context_, instrument, stream);
      }
      shredders_.try_emplace(deletion_key(instrument.name), env, vault_, instrument);
    }
    check_chains();
    take_turn(0);
  }

  Report report() const override {
    Report report{.name = env_.address()};
    const auto used = static_cast<double>(vault_->bytes());
    const auto room = static_cast<double>(context_.room_bytes);
    if (std::ranges::any_of(keepers_, [](const auto& keeper) { return keeper.second.starved(); })) {
      report.problems.emplace_back(
          "The archive is full. The log keeps new events until it is full too, and then sources "
          "are held back. Free space, or use `halvard archive delete`.");
    } else if (room < kLowFraction * (used + room) || room < kLowSeconds * bytes_per_second_) {
      report.problems.push_back(fmt::format(
          "The archive is nearly full: {:.1f} GB left, filling at {:.1f} MB/s. Free space, or use "
          "`halvard archive delete`.",
          room / 1e9, bytes_per_second_ / 1e6));
    }
    for (const auto& [stream, keeper] : keepers_)
      keeper.add_problems(legacies_.end_elsewhere(stream), report.problems);
    reading_room_->add_to(report);
    report.metrics = {{"archive_used_bytes", used},
                      {"archive_free_bytes", room},
                      {"archive_written_bytes_total", static_cast<double>(context_.written_bytes)}};
    return report;
  }

 private:
  bool keeps(const std::string& stream) const {
    return std::ranges::count(options_.streams, stream) > 0;
  }

  std::vector<Legacy> own_legacies() const {
    std::vector<Legacy> own;
    for (const auto& [stream, files] : vault_->streams) {
      if (!keeps(stream)) own.push_back({stream, env_.address(), files->end()});
    }
    return own;
  }

  void admit(std::unique_ptr<Link> link, const Message& first) {
    if (first.type == FileRequest::kType) return file_service_.adopt(std::move(link), first);
    const Link& accepted = *link;
    port_->accept(std::move(link));
    // A copy, since it may destroy the link.
    std::function(accepted.on_message)(first);
  }

  void take_turn(size_t turn) {
    tick_ = env_.after(kTick / kTurns, [this, turn] { take_turn((turn + 1) % kTurns); });
    size_t place = 0;
    for (auto& [stream, keeper] : keepers_) {
      if (place++ % kTurns == turn) keeper.secure();
    }
    if (turn + 1 == kTurns) tick();
  }

  void tick() {
    const auto written = context_.written_bytes - std::exchange(counted_, context_.written_bytes);
    bytes_per_second_ += (static_cast<double>(written) / to_seconds(kTick) - bytes_per_second_) / 8;
    const Instant now = env_.now();
    move_horizon(now);
    for (auto& [stream, keeper] : keepers_) keeper.release(now);
    if (!measuring_.waiting()) measure();
    if (!asking_.waiting()) ask_for_orders();
  }

  /// The log is left its share of recent entries, or none at all once it is full.
  void move_horizon(Instant now) {
    const uint64_t kept = options_.kept_in_log_bytes;
    while (!ticks_.empty() && (context_.written_bytes - ticks_.front().second > kept ||
                               ticks_.size() > kMaxTicksKept)) {
      ticks_.pop_front();
      context_.horizon = ticks_.empty() ? now : ticks_.front().first;
    }
    ticks_.emplace_back(now, context_.written_bytes);
    if (port_->log_is_full()) context_.horizon = now;
  }

  /// It runs behind the writes that were queued before it, and those queued since are not counted
  /// yet, so the limit can be passed by a second's writes.
  void measure() {
    const auto free = std::make_shared<uint64_t>();
    measuring_ = attempt(
        env_, [vault = vault_, free] { *free = vault->files->free_bytes(vault->directory); },
        [this, free](const std::string& /*failure*/) { set_room(*free); });
  }

  void set_room(uint64_t free_bytes) {
    const uint64_t limit = options_.limit_bytes > 0 ? options_.limit_bytes : UINT64_MAX;
    context_.room_bytes = std::min(free_bytes - std::min(free_bytes, kLeftToOthersBytes),
                                   limit - std::min(limit, vault_->bytes()));
  }

  void ask_for_orders() {
    asking_ =
        env_.meta().list(deletion_key(""), [this](std::optional<std::vector<MetaValue>> orders) {
          for (const MetaValue& order : orders.value_or(std::vector<MetaValue>())) {
            const auto shredder = shredders_.find(order.key);
            if (shredder != shredders_.end()) shredder->second.consider(order);
          }
        });
  }

  /// Finds out whether the archive has lost what it once held, as when its disk is replaced.
  void check_chains() {
    checking_ = env_.meta().list(
        std::string(log::kChainPrefix), [this](std::optional<std::vector<MetaValue>> chains) {
          if (!chains) {
            checking_ = env_.after(kTick / kTurns, [this] { check_chains(); });
            return;
          }
          std::map<std::string, Offset> trimmed;
          for (const MetaValue& stored : *chains) {
            const std::optional<log::View> view = log::load_view(stored.value);
            if (view) trimmed[view->chain.stream] = view->chain.kept_from();
          }
          for (auto& [stream, keeper] : keepers_) keeper.on_trimmed(trimmed[stream]);
          legacies_.refresh(
              [this] { checking_ = env_.after(kChainCheck, [this] { check_chains(); }); });
        });
  }

  Env& env_;
  Options options_;
  std::shared_ptr<Vault> vault_;
  std::unique_ptr<store::Store> reading_room_;
  std::unique_ptr<log::ArchivePort> port_;
  FileService file_service_;
  Lobby lobby_;
  Legacies legacies_;
  Keeper::Context context_;
  /// By stream, and by etcd key.
  std::map<std::string, Keeper> keepers_;
  std::map<std::string, Shredder> shredders_;

  /// The times of the ticks since the horizon, and the bytes written by then.
  std::deque<std::pair<Instant, uint64_t>> ticks_;
  uint64_t counted_ = 0;
  double bytes_per_second_ = 0;
  Pending tick_;
  Pending measuring_;
  Pending asking_;
  Pending checking_;
};

}  // namespace

std::unique_ptr<Role> make_archiver(Env& env, Options options) {
  if (!options.file_system) options.file_system = store::file_system_for(options.directory);
  return std::make_unique<Archiver>(env, std::move(options));
}

}  // namespace halvard::archive
