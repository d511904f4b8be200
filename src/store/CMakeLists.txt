find_package(nlohmann_json REQUIRED)
farpipe_add_library(store farpipe_stage nlohmann_json::nlohmann_json)
