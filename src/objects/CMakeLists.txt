find_package(CURL 7.85 REQUIRED)
find_library(EXPAT_LIBRARY libexpat.a REQUIRED)
farpipe_add_library(objects farpipe_base)
target_link_libraries(farpipe_objects PRIVATE OpenSSL::Crypto ${EXPAT_LIBRARY})

# See http_module.h.
add_library(farpipe_http MODULE curl/curl_client.cc)
target_include_directories(farpipe_http PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(farpipe_http PRIVATE CURL::libcurl)
set_target_properties(farpipe_http PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
                                              CXX_VISIBILITY_PRESET hidden)
foreach(target farpipe_objects farpipe_http)
  target_compile_definitions(${target} PRIVATE FARPIPE_HTTP_SYMBOL="farpipe_http_${PROJECT_VERSION}")
endforeach()
add_dependencies(farpipe_objects farpipe_http)
