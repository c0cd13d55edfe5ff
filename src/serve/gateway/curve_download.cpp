#include "serve/gateway/curve_download.hpp"

#include "serve/curves/curve_files.hpp"

namespace halvard::gateway {
namespace {

struct CurveFormat {
  std::string extension;
  std::string content_type;
  /// Empty for the binary form.
  std::function<std::string(const Curve&)> write;
};

std::vector<double> difcs_in(const std::string& text) {
  const Json list = Json::parse("[" + text + "]", nullptr, false);
  const auto is_difc = [](const Json& item) { return item.is_number() && item > 0; };
  if (!list.is_array() || !std::all_of(list.begin(), list.end(), is_difc))
    throw Refusal(Status::kBadRequest, "'difc' must be numbers above 0, with commas between them");
  return list;
}

CurveFormat curve_format(const Json& query, const WriteCanSas& write_cansas) {
  const auto name = query.value<std::string>("format", "binary");
  const std::vector<double> difcs = difcs_in(query.value<std::string>("difc", ""));
  const std::string text = "text/plain; charset=utf-8";
  if (name == "gsas")
    return {"gsa", text, [difcs](const Curve& curve) { return curve_as_gsas(curve, difcs); }};
  if (!difcs.empty()) throw Refusal(Status::kBadRequest, "only a GSAS file takes 'difc'");
  if (name == "binary") return {"", "application/octet-stream"};
  if (name == "csv") return {"csv", "text/csv; charset=utf-8", curve_as_csv};
  if (name == "xye") return {"xye", text, curve_as_xye};
  if (name == "orso") return {"ort", text, curve_as_orso};
  if (name == "nxcansas") return {"h5", "application/x-hdf5", write_cansas};
  throw Refusal(Status::kBadRequest, "'format' must be binary, csv, xye, gsas, nxcansas or orso");
}

Response curve_file(const CurveFormat& format, const Curve& curve) try {
  Response response{.content_type = format.content_type,
                    .body = {Bytes::copy_of(std::string_view(format.write(curve)))}};
  response.headers["Content-Disposition"] = fmt::format(
      R"(attachment; filename="{}-{}.{}")", curve.instrument, curve.name, format.extension);
  if (const std::vector<std::string> cautions = curve.cautions(); !cautions.empty())
    response.headers["Halvard-Notes"] = notes_header(cautions);
  return response;
} catch (const std::exception& error) {
  return error_response(Status::kBadRequest, error.what());
}

}  // namespace

std::string notes_header(std::vector<std::string> notes) {
  constexpr size_t kMaxBytes = 3000;
  const auto text = [](const Json& list) {
    return list.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
  };
  const size_t count = notes.size();
  while (text(notes).size() > kMaxBytes) notes.pop_back();
  if (notes.size() < count)
    notes.push_back(fmt::format("The curve has {} more notes.", count - notes.size()));
  return text(notes);
}

Work download_curve(shell::RealEnv& env, const Instrument& instrument, const Ask& ask,
                    const WriteCanSas& write_cansas, const Request& request, Respond respond) {
  Json query = query_as_json(
      request, {"sum", "bank", "format", "difc", "per", "incident", "transmitted",
                "background_histogram", "reference_histogram", "factor", "resolution"});
  const CurveFormat format = curve_format(query, write_cansas);
  const auto stale = value_as<bool>(query.value("stale", Json(false)), "stale");
  for (const char* key : {"format", "difc", "stale"}) query.erase(key);
  Json recipe = Json::object();
  for (const std::string_view name : recipe_keys()) {
    const std::string key(name);
    if (query.contains(key)) recipe[key] = query[key];
    query.erase(key);
  }
  query.update({{"histogram", request.path.back()}, {"curve", std::move(recipe)}});
  View view = parse_view(instrument, query);
  view.download = true;
  // Every file of text has the limit of a CSV file.
  if (format.content_type.starts_with("text/")) view.csv.emplace();
  const auto steps = std::make_shared<std::pair<Work, Pending>>();
  // The HDF5 library takes one thread at a time.
  const std::string lane = "curve-files/" + (view.csv ? instrument.name : "");
  const auto done = [&env, &writing = steps->second, format, lane, wanted = std::weak_ptr(steps),
                     respond = std::move(respond)](const Answer& answer) {
    if (!answer.curve) return respond(error_response(answer.status, answer.body.text()));
    if (!format.write) {
      return respond({.content_type = format.content_type,
                      .body = {Bytes(std::vector<uint8_t>(sizeof(uint32_t))), answer.body}});
    }
    const auto response = std::make_shared<Response>();
    const auto write = [=, curve = answer.curve] {
      if (!wanted.expired()) *response = curve_file(format, *curve);
    };
    writing = env.offload_in(lane, write, [=] { respond(std::move(*response)); });
  };
  steps->first = ask({.view = std::move(view), .stale = stale}, done);
  return steps;
}

}  // namespace halvard::gateway
