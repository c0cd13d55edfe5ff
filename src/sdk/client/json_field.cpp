#include "sdk/client/json_field.hpp"

namespace halvard::client {
namespace {

using nlohmann::json;

/// Returning false ends the parse.
class FieldFinder final : public json::json_sax_t {
 public:
  FieldFinder(std::string_view name, json& found) : name_(name), found_(found) {}

  bool key(string_t& key) override {
    wanted_ = depth_ == 1 && key == name_;
    return true;
  }
  bool string(string_t& value) override { return take(value); }
  bool boolean(bool value) override { return take(value); }
  bool number_unsigned(number_unsigned_t value) override { return take(value); }

  bool null() override { return !wanted_; }
  bool number_integer(number_integer_t /*value*/) override { return !wanted_; }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override {
    return !wanted_;
  }
  bool binary(binary_t& /*value*/) override { return !wanted_; }
  bool start_object(size_t /*size*/) override { return nest(1); }
  bool end_object() override { return nest(-1); }
  bool start_array(size_t /*size*/) override { return nest(1); }
  bool end_array() override { return nest(-1); }
  bool parse_error(size_t /*at*/, const std::string& /*token*/,
                   const json::exception& /*error*/) override {
    return false;
  }

 private:
  bool take(const auto& value) {
    if (wanted_) found_ = value;
    return !wanted_;
  }

  bool nest(int step) {
    depth_ += step;
    return !wanted_ && depth_ > 0;
  }

  std::string_view name_;
  json& found_;
  int depth_ = 0;
  bool wanted_ = false;
};

}  // namespace

json json_field(std::string_view text, std::string_view name) {
  json found;
  FieldFinder finder(name, found);
  json::sax_parse(text, &finder);
  return found;
}

}  // namespace halvard::client
