#include "pipeline/ingest/orders/kept_answers.hpp"

#include <algorithm>
#include <bit>

namespace halvard::ingest {

void KeptAnswers::restore(const AnswerPage& page) {
  count_ = std::max(count_, page.count);
  answers_.insert(answers_.begin(), page.answers.begin(), page.answers.end());
  missing_ = answers_.size() < kMaxKept ? page.previous : std::nullopt;
}

std::optional<CommandReply> KeptAnswers::find(uint64_t id) const {
  const auto found = std::ranges::find(answers_, id, &KeptAnswer::id);
  if (found == answers_.end()) return std::nullopt;
  return CommandReply{.id = id,
                      .at = found->at,
                      .run = found->run,
                      .histogram = found->histogram,
                      .era = found->era};
}

AnswerPage KeptAnswers::keep(const CommandReply& reply, Offset entry) {
  answers_.push_back({reply.id, reply.at, reply.run, reply.histogram, reply.era, entry});
  if (answers_.size() > kMaxKept) answers_.pop_front();
  const size_t size =
      std::min({size_t{1} << std::countr_zero(++count_), kMaxInAPage, answers_.size()});
  const auto first = answers_.end() - static_cast<ptrdiff_t>(size);
  AnswerPage page{count_, {first, answers_.end()}};
  if (first != answers_.begin()) page.previous = std::prev(first)->entry;
  return page;
}

}  // namespace halvard::ingest
