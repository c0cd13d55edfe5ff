#include "pipeline/ingest/orders/recent_answers.hpp"

#include <algorithm>

namespace halvard::ingest {

std::optional<CommandReply> recent_answer(const StreamState& state, uint64_t id) {
  const auto known =
      std::ranges::find(state.answers, id, [](const Answer& answer) { return answer.reply.id; });
  if (known == state.answers.end()) return std::nullopt;
  return known->reply;
}

void forget_old_answers(StreamState& state, Offset next) {
  std::vector<Answer>& answers = state.answers;
  const auto is_old = [next](const Answer& answer) {
    return next - answer.given_at > kAnswerEntries + answer.tickets_since;
  };
  while (!answers.empty() && (answers.size() > kMaxAnswers || is_old(answers.front()))) {
    state.answers_from = answers.front().given_at + 1;
    answers.erase(answers.begin());
  }
  if (answers.size() <= kAnswersWithCauses) return;
  std::string& error = answers[answers.size() - kAnswersWithCauses - 1].reply.error;
  if (!error.empty()) error = "it was refused before";
}

}  // namespace halvard::ingest
