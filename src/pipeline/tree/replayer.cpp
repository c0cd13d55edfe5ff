#include "pipeline/tree/replayer.hpp"

#include <spdlog/spdlog.h>

#include <set>

#include "model/shares/tree_plan.hpp"

namespace halvard::tree {
namespace {

/// Workers that failed together ask within about this time of each other.
constexpr Duration kGatherTime = 100ms;
/// A step ends at either of these, so that a live task never waits long behind it.
constexpr size_t kStepBytes = size_t{256} << 10;
constexpr size_t kStepWindows = 32;
/// A pass serves those that start within this many windows of the one that has waited longest.
constexpr uint64_t kNearWindows = 128;
/// It reads through this many windows that nobody wants, rather than start again behind them.
constexpr uint64_t kMostSkippedWindows = 16;
/// After this long, a pass makes way for those that are not in it.
constexpr Duration kTurnTime = 2s;
/// One that gets nothing for this long ends.
constexpr Duration kStallTime = 10s;

bool in_order(const worker::Gaps& gaps) {
  Pulse last;
  return std::ranges::all_of(gaps, [&](const worker::Gap& gap) {
    return std::exchange(last, gap.end) <= gap.begin && gap.begin < gap.end;
  });
}

}  // namespace

bool Replayer::handle(Link& worker, const Message& message) {
  const auto find = [&](uint64_t id) {
    return std::ranges::find_if(
        wants_, [&](const Want& want) { return want.worker == &worker && want.replay.id == id; });
  };
  bool valid = true;
  const bool understood = dispatch(
      message, [&](worker::Replay replay) { valid = add(worker, std::move(replay)); },
      [&](worker::Replayed answer) {
        const auto want = find(answer.id);
        if (want != wants_.end() && want->unanswered > 0) --want->unanswered;
      },
      [&](worker::EndReplay end) {
        if (const auto want = find(end.id); want != wants_.end()) wants_.erase(want);
      });
  wake();
  return understood && valid;
}

bool Replayer::add(Link& worker, worker::Replay replay) {
  if (!is_one_share(context_.instrument, replay.share) || replay.gaps.empty() ||
      !in_order(replay.gaps) || wants_.size() >= kMaxWants) {
    return false;
  }
  if (wants_.empty()) progress_at_ = context_.env.now();
  wants_.push_back({&worker, std::move(replay)});
  return true;
}

void Replayer::forget(const Link& worker) {
  std::erase_if(wants_, [&](const Want& want) { return want.worker == &worker; });
  wake();
}

void Replayer::note_live_window(Duration interval) {
  const Duration period = context_.instrument.window_period();
  if (std::chrono::abs(interval - period) > period / 2) credit_.give_way();
  usual_interval_ += (std::min(interval, kStallTime) - usual_interval_) / 8;
  // The next window may take a whole period, or a little more, without the beam being off.
  const bool catching_up = usual_interval_ < period * 3 / 4;
  catching_up_until_ = catching_up ? context_.env.now() + 2 * period : Instant();
}

void Replayer::wake() {
  if (next_.waiting() || awaits_answers()) return;
  if (std::exchange(step_sent_, false)) step_.reset();
  if (step_ || (!pass_ && wants_.empty())) return;
  step_ = credit_.request([this] {
    if (pass_) return step();
    step_.reset();
    gather(context_.env.now());
  });
}

// Beginning a pass reads megabytes, so it waits a while for live windows to catch up.
void Replayer::gather(Instant since) {
  next_ = context_.env.after(kGatherTime, [this, since] {
    const bool waits = context_.env.now() < std::min(catching_up_until_, since + kStallTime);
    waits ? gather(since) : begin_pass();
  });
}

void Replayer::begin_pass() {
  const auto is_ready = [](const Want& want) { return want.unanswered == 0; };
  const auto oldest = std::ranges::find_if(wants_, is_ready);
  if (oldest == wants_.end()) return;
  const uint64_t near = kNearWindows * context_.instrument.window_pulses;
  const Want* earliest = &*oldest;
  std::set<Share> shares;
  for (Want& want : wants_) {
    const ShareSet& share = want.replay.share;
    want.in_pass =
        is_ready(want) && share.with({}) == oldest->replay.share.with({}) &&
        std::max(want.next(), oldest->next()) - std::min(want.next(), oldest->next()) <= near;
    if (!want.in_pass) continue;
    shares.insert(share.shares.front());
    if (want.next() < earliest->next()) earliest = &want;
  }
  pass_ = std::make_unique<Pass>();
  Pass& pass = *pass_;
  pass.set = oldest->replay.share.with({shares.begin(), shares.end()});
  pass.position = earliest->next();
  pass.moved_at = context_.env.now();
  pass.review = context_.env.after(kTurnTime, [this] { review(); });
  AssemblerOptions options{.buffer_bytes = kStepBytes,
                           .on_gone =
                               [this, &pass](const std::string& sentence) {
                                 pass.gone = sentence;
                                 wake();
                               },
                           .background = true};
  if (const auto& resume = earliest->replay.resume; resume && resume->cut == pass.position) {
    options.resume = resume;
  }
  pass.assembler.emplace(
      context_, pass.set, pass.position, [this] { wake(); }, options);
}

void Replayer::step() {
  const uint64_t skippable = kMostSkippedWindows * context_.instrument.window_pulses;
  size_t bytes = 0;
  for (size_t windows = 0; windows < kStepWindows && bytes < kStepBytes; ++windows) {
    if (!wanted_before(pass_->position + skippable)) return end_pass();
    const std::optional<WindowInput> input = pass_->assembler->take();
    if (!input && pass_->assembler->is_at_loss()) {
      give_up_next_window();
      return end_pass();
    }
    if (!input && !pass_->gone.empty() && !wanted_before(pass_->position + 1)) return end_pass();
    if (!input) break;
    send(*input);
    bytes += input->bytes;
    pass_->moved_at = progress_at_ = context_.env.now();
    step_sent_ = true;
    if (input->more) break;
    pass_->position = input->window.end;
    pass_->delivered = true;
    ++windows_;
  }
  step_sent_ ? wake() : step_.reset();
}

void Replayer::send(const WindowInput& input) {
  const Window& window = input.window;
  const std::vector<Share>& shares = pass_->set.shares;
  for (Want& want : wants_) {
    if (!want.in_pass || want.next() >= window.end) continue;
    const auto place = std::ranges::find(shares, want.replay.share.shares.front()) - shares.begin();
    worker::ReplayTask task{want.replay.id,      window.begin, window.end, {},
                            input.blocks[place], input.part,   input.more};
    if (std::exchange(want.settings_version, input.settings->version) != input.settings->version) {
      task.settings = *input.settings;
    }
    want.worker->send(task);
    ++want.unanswered;
    if (!input.more) worker::fill_first(want.replay.gaps, window.end);
  }
  std::erase_if(wants_, [](const Want& want) { return want.replay.gaps.empty(); });
}

bool Replayer::awaits_answers() const {
  return std::ranges::any_of(wants_,
                             [](const Want& want) { return want.in_pass && want.unanswered > 0; });
}

bool Replayer::wanted_before(Pulse pulse) const {
  return std::ranges::any_of(wants_,
                             [&](const Want& want) { return want.in_pass && want.next() < pulse; });
}

void Replayer::give_up_next_window() {
  const size_t ended = std::erase_if(wants_, [this](const Want& want) {
    const bool hopeless = want.in_pass && want.next() == pass_->position;
    if (hopeless) want.worker->send(worker::EndReplay{want.replay.id});
    return hopeless;
  });
  if (ended > 0) spdlog::error("{}", pass_->gone);
}

void Replayer::review() {
  const Duration still = context_.env.now() - pass_->moved_at;
  const bool others_wait = std::ranges::any_of(
      wants_, [](const Want& want) { return !want.in_pass && want.unanswered == 0; });
  const bool held_up = awaits_answers() && still >= kTurnTime / 2;
  if (still >= kStallTime || held_up || (others_wait && pass_->delivered)) return end_pass();
  pass_->review = context_.env.after(kTurnTime, [this] { review(); });
}

void Replayer::end_pass() {
  pass_.reset();
  // The sort is stable, so those that have had their turn go last and the others keep their order.
  wants_.sort([](const Want& one, const Want& other) { return !one.in_pass && other.in_pass; });
  for (Want& want : wants_) want.in_pass = false;
  step_sent_ = false;
  step_.reset();
  wake();
}

// It leaves time for the verdict that events are gone.
bool Replayer::is_stalled() const {
  return !wants_.empty() && context_.env.now() - progress_at_ > 2 * kStallTime;
}

void Replayer::add_to(Report& report) const {
  report.metrics["replayed_windows_total"] = static_cast<double>(windows_);
  const Duration still = wants_.empty() ? Duration{} : context_.env.now() - progress_at_;
  report.metrics["replay_stalled_seconds"] = to_seconds(still);
  if (still > 3 * kStallTime) {
    const worker::Replay& first = wants_.front().replay;
    report.problems.push_back(
        fmt::format("for {:.0f} s it has not been able to read {} again from pulse {}; audits "
                    "wait for the log or the archive",
                    to_seconds(still), context_.instrument.sources[first.share.source].name,
                    first.gaps.front().begin));
  }
}

}  // namespace halvard::tree
