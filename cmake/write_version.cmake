# Writes OUTPUT, which defines GetVersion(). The build's ID is a digest of the files in src/, so it
# needs no repository, and equal sources have equal IDs on every machine.
file(GLOB_RECURSE paths RELATIVE ${SOURCE_DIRECTORY} ${SOURCE_DIRECTORY}/*)
list(FILTER paths INCLUDE REGEX "\\.(cc|h|txt|html|css|js)$")
foreach(path ${paths})
  file(SHA256 ${SOURCE_DIRECTORY}/${path} digest)
  string(APPEND listing "${digest} ${path}\n")
endforeach()
string(SHA256 digest "${listing}")
string(SUBSTRING ${digest} 0 12 build_id)
file(WRITE ${OUTPUT} "#include \"cli/version.h\"
const char* farpipe::GetVersion() { return \"${VERSION}+${build_id}\"; }
")
