#include "serve/gateway/run_opening.hpp"

namespace halvard::gateway {

Work change_opening(Env& env, SharedEditor& editor, const Ask& ask, RunId run,
                    const Request& request, Respond respond) {
  constexpr size_t kMostBytes = 1024;
  if (request.body->size() > kMostBytes)
    throw Refusal(Status::kBodyTooLarge, "an opening has at most {} bytes", kMostBytes);
  const Json body = parse_json(*request.body);
  const bool opens = Fields(body, "an opening", {"id", "open"}).get<bool>("open");
  const std::string note = to_text({{"by", request.user}, {"time_ns", env.wall_ns()}});
  const auto change = [opens, note, counted = editor.admit("openings")](catalogue::Record& record,
                                                                        bool lost) {
    return !lost && (opens ? record.notes.emplace(kOpenNote, note).second
                           : record.notes.erase(kOpenNote) > 0);
  };
  const auto steps = std::make_shared<std::pair<Work, Pending>>();
  const auto save = [&editor, &saving = steps->second, run, change,
                     respond = std::move(respond)](const Answer& found) {
    if (!found.run) return respond(error_response(found.status, found.body.text()));
    saving = editor.editor().edit(run, change, [respond](const catalogue::Record& record) {
      respond(json_response({{"open", record.notes.contains(kOpenNote)}}));
    });
  };
  steps->first = ask({.run = run, .results = ResultsWanted{.only_run = true}}, save);
  return steps;
}

}  // namespace halvard::gateway
