# nodes.yml and agents.yml list the targets, as in: [{targets: ["node-1:7401"]}]
# relays.yml also gives each one's site: [{targets: ["east-1:7401"], labels: {site: east}}]
# Any other discovery will do, so long as the jobs keep these names. Scraping needs no token.
# https-ca.pem is a copy of cluster/operator/ca.pem.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: inforce-node
    scheme: https
    tls_config: {ca_file: https-ca.pem}
    file_sd_configs: [{files: [nodes.yml]}]

  - job_name: inforce-relay
    scheme: https
    tls_config: {ca_file: https-ca.pem}
    file_sd_configs: [{files: [relays.yml]}]

  - job_name: inforce-agent
    scheme: https
    # Every enrolled server's certificate has this name.
    tls_config: {ca_file: https-ca.pem, server_name: cache.inforce}
    file_sd_configs: [{files: [agents.yml]}]
