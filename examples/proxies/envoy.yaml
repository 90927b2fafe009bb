# Envoy in front of an application that knows nothing of permissions.
#   envoy -c envoy.yaml
# Its user must be in the cache's group.
static_resources:
  listeners:
  - address: {socket_address: {address: 127.0.0.1, port_value: 8080}}
    filter_chains:
    - filters:
      - name: envoy.filters.network.http_connection_manager
        typed_config:
          "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
          stat_prefix: wards
          route_config:
            virtual_hosts:
            - name: wards
              domains: ["*"]
              routes:
              # A chart is checked under the model of the store `ehr`, and a ward against the grants.
              - match: {prefix: /chart/}
                route: {cluster: application}
                typed_per_filter_config:
                  grants: {"@type": type.googleapis.com/envoy.config.route.v3.FilterConfig, disabled: true}
              - match: {prefix: /}
                route: {cluster: application}
                typed_per_filter_config:
                  ehr: {"@type": type.googleapis.com/envoy.config.route.v3.FilterConfig, disabled: true}
          local_reply_config:
            mappers:
            - filter:
                status_code_filter:
                  comparison: {op: EQ, value: {default_value: 503, runtime_key: refused}}
              headers_to_add:
              - header: {key: retry-after, value: "1"}
          http_filters:
          # Put your own sign-in here. It must set the subject, and the client must not be able to.
          - name: envoy.filters.http.basic_auth
            typed_config:
              "@type": type.googleapis.com/envoy.extensions.filters.http.basic_auth.v3.BasicAuth
              users: {filename: users}
              forward_username_header: inforce-subject
          - name: envoy.filters.http.lua
            typed_config:
              "@type": type.googleapis.com/envoy.extensions.filters.http.lua.v3.Lua
              default_source_code:
                inline_string: |
                  function envoy_on_request(request)
                    local headers = request:headers()
                    -- First, so that an error further down leaves nothing of the client's.
                    headers:remove("inforce-action")
                    headers:remove("inforce-resource")
                    headers:remove("authorization")
                    local path = headers:get(":path"):match("^[^?]*")
                    local resource = path:match("^/(ward/%d+)$")
                    local chart = path:match("^/chart/(%d+)$")
                    if chart then
                      resource = "chart:" .. chart
                      headers:replace("inforce-subject", "user:" .. headers:get("inforce-subject"))
                    end
                    if not resource then
                      return request:respond({[":status"] = "404"})
                    end
                    local method = headers:get(":method")
                    headers:add("inforce-action", (method == "GET" or method == "HEAD") and "read" or "write")
                    headers:add("inforce-resource", resource)
                  end
          - name: grants
            typed_config:
              "@type": type.googleapis.com/envoy.extensions.filters.http.ext_authz.v3.ExtAuthz
              failure_mode_allow: false
              # Without this a refusal would reach the client as a 403, which reads as a denial.
              status_on_error: {code: ServiceUnavailable}
              allowed_headers:
                patterns:
                - prefix: inforce-
              http_service:
                # Longer than the 1 s for which the agent may wait for a lease.
                server_uri: {uri: "http://agent", cluster: agent, timeout: 2s}
                path_prefix: /v1/forward-auth
          - name: ehr
            typed_config:
              "@type": type.googleapis.com/envoy.extensions.filters.http.ext_authz.v3.ExtAuthz
              failure_mode_allow: false
              status_on_error: {code: ServiceUnavailable}
              allowed_headers:
                patterns:
                - prefix: inforce-
              http_service:
                server_uri: {uri: "http://agent", cluster: agent, timeout: 2s}
                path_prefix: /stores/ehr/v1/forward-auth
          - name: envoy.filters.http.router
            typed_config:
              "@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router
  clusters:
  - name: application
    load_assignment:
      cluster_name: application
      endpoints:
      - lb_endpoints:
        - endpoint: {address: {socket_address: {address: 127.0.0.1, port_value: 8000}}}
  - name: agent
    typed_extension_protocol_options:
      envoy.extensions.upstreams.http.v3.HttpProtocolOptions:
        "@type": type.googleapis.com/envoy.extensions.upstreams.http.v3.HttpProtocolOptions
        explicit_http_config: {http_protocol_options: {}}
        # The agent closes a connection that is idle for 120 s, and a request could cross that.
        common_http_protocol_options: {idle_timeout: 60s}
    load_assignment:
      cluster_name: agent
      endpoints:
      - lb_endpoints:
        - endpoint: {address: {socket_address: {address: 127.0.0.1, port_value: 7480}}}
