#include "pipeline/supply/supply.hpp"

#include "runtime/back_off.hpp"
#include "runtime/durations.hpp"

namespace halvard::supply {
namespace {

/// For a follower's window or its excuse, once the window is overdue.
constexpr Duration kWaitForFollower = tree::kLeastWait / 2;
/// If both followers are late, the machine is more likely short of cores, and all its nodes reading
/// alone would make that worse.
constexpr Duration kWaitForSecondFollower = 3 * tree::kLeastWait;
constexpr Duration kLongestFetching = 32s;

}  // namespace

Supply::Supply(Context& context, Neighbours& neighbours, const Follow& wanted,
               std::function<void()> on_change)
    : context_(context),
      neighbours_(neighbours),
      wanted_(wanted),
      on_change_(std::move(on_change)) {
  for (Address& follower : neighbours.followers()) {
    choices_.push_back({std::move(follower)});
  }
  choices_.push_back({.by_name = true});
  choices_.push_back({.by_name = false});
  open_dearer(0);
  for (size_t follower = 0; follower < alone(); ++follower) {
    if (context.env.now() < neighbours.doubted_until.at(follower)) open_dearer(follower + 1);
  }
}

size_t Supply::open_end() const {
  size_t end = choices_.size();
  while (end > 0 && !choices_[end - 1].way) --end;
  return end;
}

void Supply::open(size_t choice) {
  Choice& chosen = choices_[choice];
  const auto on_change = [this, choice] {
    if (next_of(choice) != nullptr) on_change_();
  };
  chosen.windows_in_time = 0;
  chosen.way = chosen.follower.empty()
                   ? read_alone(context_, wanted_, chosen.by_name, on_change)
                   : ask_follower(context_, chosen.follower, wanted_,
                                  {on_change, std::bind_front(&Supply::on_end, this, choice),
                                   [this] { hurrying_.cancel(); }});
  if (choice >= alone()) watch_midway();
  let_postpone(may_postpone_);
}

void Supply::open_dearer(size_t choice) {
  returning_.cancel();
  for (Choice& other : choices_) other.windows_in_time = 0;
  hurrying_.cancel();
  open(choice);
}

void Supply::close(size_t choice) {
  choices_[choice].way.reset();
  if (midway_ == choice) midway_.reset();
  let_postpone(may_postpone_);
}

// While several ways are open, each must show whether it is in time.
void Supply::let_postpone(bool may) {
  may_postpone_ = may;
  const auto is_open = [](const Choice& one) { return one.way != nullptr; };
  const bool is_settled = std::ranges::count_if(choices_, is_open) == 1;
  for (const Choice& choice : choices_) {
    if (choice.way) choice.way->let_postpone(may && is_settled);
  }
}

void Supply::on_end(size_t choice, bool left_behind) {
  const bool was_midway = midway_ == choice;
  close(choice);
  if (open_end() <= choice) {
    open_dearer(left_behind ? alone() : choice + 1);
  } else {
    returning_.cancel();
    // The dearer one may have given the window's first parts, before this one began it again.
    if (was_midway) open_dearer(open_end() - 1);
  }
  if (!trying_.waiting()) try_cheaper_after(tree::kLongestWait);
}

void Supply::try_cheaper_after(Duration delay) {
  trying_ = context_.env.after(delay, [this] {
    const auto cheapest =
        std::ranges::find_if(choices_, [](const Choice& one) { return one.way != nullptr; });
    if (cheapest == choices_.begin()) return;
    open(tries_++ % static_cast<size_t>(cheapest - choices_.begin()));
    try_cheaper_after(tree::kLongestWait);
  });
}

bool Supply::awaits_follower(Pulse end) {
  if (wanted_.from >= end || open_end() > alone()) return false;
  for (size_t choice = 0; choice < alone(); ++choice) {
    if (next_of(choice) != nullptr) return false;
  }
  return true;
}

void Supply::hurry(Pulse end) {
  if (hurrying_.waiting() || !awaits_follower(end)) return;
  const size_t late = open_end() - 1;
  choices_[late].way->ask_for_excuse();
  const Duration wait = late == 0 ? kWaitForFollower : kWaitForSecondFollower;
  hurrying_ = context_.env.after(wait, [this, late, overdue = wanted_.from] {
    if (!awaits_follower(overdue + 1)) return;
    midway_.reset();
    late_ = late;
    neighbours_.doubted_until.at(late) = context_.env.now() + tree::kLongestWait;
    open_dearer(late + 1);
  });
}

void Supply::watch_midway() {
  const auto blocks_own_way = [this] {
    return midway_ && *midway_ < alone() && open_end() > alone();
  };
  if (!blocks_own_way()) return;
  watching_ = context_.env.after(kWaitForSecondFollower, [this, blocks_own_way] {
    if (!blocks_own_way() || next_of(midway_.value()) != nullptr) return;
    late_ = std::exchange(midway_, {});
    on_change_();
  });
}

void Supply::fetch_from(Pulse from) {
  const Instant now = context_.env.now();
  if (now - std::exchange(lost_at_, now) > 2 * kLongestFetching) losses_ = 0;
  for (size_t choice = 0; choice < choices_.size(); ++choice) close(choice);
  wanted_.from = from;
  open_dearer(choices_.size() - 1);
  tries_ = 0;
  try_cheaper_after(doubled(tree::kLongestWait, losses_++, kLongestFetching));
}

const CutWindow* Supply::next_of(size_t choice) {
  Way* const way = choices_[choice].way.get();
  if (way == nullptr) return nullptr;
  while (const CutWindow* front = way->front()) {
    if (front->begin >= wanted_.from && (front->part == 0 || midway_ == choice)) {
      return midway_.value_or(choice) == choice ? front : nullptr;
    }
    if (const CutWindow copy = way->pop(); !copy.more) {
      note_window(choice,
                  copy.end == wanted_.from && context_.env.now() - taken_at_ <= tree::kLeastWait);
    }
  }
  return nullptr;
}

void Supply::note_window(size_t choice, bool in_time) {
  uint32_t& windows = choices_[choice].windows_in_time;
  windows = in_time ? std::min(windows + 1, kWindowsToReturn) : 0;
  if (windows < kWindowsToReturn || open_end() == choice + 1) return;
  returning_ = context_.env.after({}, [this, choice] {
    if (midway_ > choice) return;
    for (size_t dearer = choice + 1; dearer < choices_.size(); ++dearer) close(dearer);
  });
}

std::optional<Supply::Supplied> Supply::take() {
  for (size_t choice = 0; choice < choices_.size(); ++choice) {
    if (next_of(choice) == nullptr) continue;
    Way& way = *choices_[choice].way;
    std::shared_ptr<const Settings> settings = way.settings();
    if (!settings) continue;
    CutWindow window = way.pop();
    midway_ = window.more ? std::optional(choice) : std::nullopt;
    watch_midway();
    if (!window.more) {
      wanted_.from = window.end;
      taken_at_ = context_.env.now();
      note_window(choice, true);
    }
    const size_t late = std::exchange(late_, {}).value_or(choice);
    return Supplied{std::move(window), std::move(settings),
                    late < choice ? choices_[late].follower : Address()};
  }
  return std::nullopt;
}

}  // namespace halvard::supply
