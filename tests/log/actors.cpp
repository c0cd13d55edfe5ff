#include "log/actors.hpp"

#include <fmt/format.h>

#include "storage/log/chain.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::log {
namespace {

constexpr size_t kMaxUncommittedEntries = 40;

Duration up_to(Env& env, Duration most) {
  return Duration(static_cast<int64_t>(env.random() % static_cast<uint64_t>(most.count())));
}

}  // namespace

WritingActor::WritingActor(Env& env, const Roster& roster, Subject& subject)
    : env_(env), subject_(subject), client_(make_client(env, roster)) {}

void WritingActor::take_over() {
  const auto stop = [this] {
    writer_.reset();
    timer_.cancel();
    next_.reset();
    uncommitted_.clear();
  };
  const auto on_committed = [this](Offset end) {
    for (Offset offset = *next_ - uncommitted_.size(); offset < end; ++offset) {
      subject_.history.saw(offset, uncommitted_.front(), env_.address());
      uncommitted_.pop_front();
    }
  };
  const auto opened = [this, known_end = subject_.history.end()](Offset next,
                                                                 const std::optional<Entry>& last) {
    on_open(next, last, known_end);
  };
  stop();
  writer_ = client_->write(subject_.stream, {opened, on_committed, stop});
}

void WritingActor::on_open(Offset next, const std::optional<Entry>& last, Offset known_end) {
  if (next < known_end) {
    throw Violation(fmt::format("{} opened at {}, though {} entries were committed", env_.address(),
                                next, known_end));
  }
  if (last.has_value() != (next > Offset{})) throw Violation("a writer got no last entry");
  previous_ = last ? History::number_of(last->state) : 0;
  reach_ = last ? last->reach : Pulse{};
  if (last) subject_.history.saw(next - 1, previous_, env_.address());
  next_ = next;
  ++subject_.takeovers;
  write();
}

void WritingActor::write() {
  timer_ = env_.after(up_to(env_, env_.random() % 8 == 0 ? 200ms : 10ms), [this] { write(); });
  if (subject_.quiet || uncommitted_.size() >= kMaxUncommittedEntries) return;
  Entry entry = subject_.history.make_entry(previous_, reach_, env_.random());
  previous_ = uncommitted_.emplace_back(History::number_of(entry.head));
  reach_ = entry.reach;
  if (writer_->append(std::move(entry)) != *next_) throw Violation("an append skipped an offset");
  ++*next_;
}

ReadingActor::ReadingActor(Env& env, const Roster& roster, Subject& subject)
    : env_(env), subject_(subject), client_(make_client(env, roster)) {
  start();
}

void ReadingActor::start(bool from_the_beginning) {
  options_ = {.stream = subject_.stream,
              .slice = {.share_count = History::kShares, .whole = env_.random() % 8 == 0},
              .lazy = env_.random() % 2 == 0,
              // No archive here ever loses an entry.
              .on_gone = [](const std::string& sentence) { throw Violation(sentence); }};
  for (uint32_t share = 0; share < History::kShares && !options_.slice.whole; ++share) {
    if (env_.random() % 2 == 0) options_.slice.shares.push_back(Share{share});
  }
  next_.reset();
  if (!from_the_beginning && env_.random() % 2 == 0) {
    options_.from = Pulse{env_.random() % (subject_.history.reach().value + 10)};
  } else {
    next_ = Offset{from_the_beginning ? 0 : env_.random() % (subject_.history.end().value + 2)};
    options_.from = *next_;
  }
  resume_.cancel();
  reader_ = client_->read(options_, [this](const Delivery& delivery) { on_entry(delivery); });
}

void ReadingActor::on_entry(const Delivery& delivery) {
  if (resume_.waiting()) throw Violation("a paused reader got an entry");
  if (next_ && delivery.offset != *next_) {
    throw Violation(
        fmt::format("{} got {} in place of {}", env_.address(), delivery.offset, *next_));
  }
  subject_.history.saw(delivery, options_.slice, env_.address());
  if (!next_) {
    subject_.history.saw_seek(std::get<Pulse>(options_.from), delivery.offset, env_.address());
  }
  next_ = delivery.offset + 1;
  const uint64_t pulse_random = env_.random() % 600;
  if (pulse_random == 0 && !subject_.quiet) {
    start();
  } else if (pulse_random < 6) {
    reader_->set_paused(true);
    resume_ = env_.after(up_to(env_, 50ms), [this] { reader_->set_paused(false); });
  }
}

SurveyingActor::SurveyingActor(Env& env, const Roster& roster, Subject& subject)
    : env_(env), subject_(subject), client_(make_client(env, roster)) {
  start();
}

void SurveyingActor::start() {
  timer_ = env_.after(up_to(env_, env_.random() % 8 == 0 ? 1s : 50ms), [this] { start(); });
  survey_ = client_->survey(subject_.stream, [this, known = subject_.history.end()](Offset bound) {
    bound_ = bound;
    ++subject_.surveys;
    if (bound >= known) return;
    throw Violation(fmt::format("a survey found {}, though {} were committed", bound, known));
  });
}

ArchivingActor::ArchivingActor(Env& env, const Roster& roster, const std::string& stream,
                               sim::Disk& disk, std::optional<Offset> from)
    : env_(env), stream_(stream), store_(env, disk), port_(make_archive_port(env, store_, roster)) {
  env.listen([this](std::unique_ptr<Link> link) { port_->accept(std::move(link)); });
  if (!from) return;
  from_ = *from;
  read_end_ = synced_end();
  reader_ = port_->follow(stream, read_end_,
                          [this](Entry entry) {
                            read_end_ = entry.offset + 1;
                            store_.append(archive_segment(stream_), std::move(entry),
                                          [](store::WriteStatus /*status*/) {});
                          },
                          {});
  release();
}

Offset ArchivingActor::synced_end() const {
  return run_end(store_.held(archive_segment(stream_)), from_);
}

void ArchivingActor::release() {
  timer_ = env_.after(up_to(env_, 1s), [this] { release(); });
  // Unlike the real archive, this disk can keep entries beyond a gap. They are read again.
  port_->release(stream_, std::min(synced_end(), read_end_));
}

}  // namespace halvard::log
