#pragma once

#include "base/error.hpp"

namespace halvard::gateway {

/// The HTTP statuses that a gateway gives.
enum class Status : uint16_t {
  kOk = 200,
  kNoContent = 204,
  kBadRequest = 400,
  kUnauthorised = 401,
  kForbidden = 403,
  kNotFound = 404,
  kWrongMethod = 405,
  kConflict = 409,
  kGone = 410,
  kBodyTooLarge = 413,
  kTooManyRequests = 429,
  kHeadTooLarge = 431,
  kUnavailable = 503,
};

/// Why a request is not served. Its text goes to the caller.
class Refusal : public Error {
 public:
  template <class... Args>
  Refusal(Status status, fmt::format_string<Args...> text, Args&&... args)
      : Error(text, std::forward<Args>(args)...), status_(status) {}

  Status status() const { return status_; }

 private:
  Status status_;
};

}  // namespace halvard::gateway
