#pragma once

#include "serve/api/question.hpp"
#include "serve/gateway/shared_editor.hpp"
#include "serve/http/http.hpp"

namespace halvard::gateway {

/// Opens a run to every token that may watch its instrument, or closes it again. It may throw a
/// `Refusal`. The references outlive the work.
Work change_opening(Env& env, SharedEditor& editor, const Ask& ask, RunId run,
                    const Request& request, Respond respond);

}  // namespace halvard::gateway
