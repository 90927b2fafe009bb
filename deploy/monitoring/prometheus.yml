# nodes.yml and agents.yml list the targets, as in [{targets: ["node-1:7401"]}] and
# [{targets: ["web-1.cache.inforce:7402"]}]. https-ca.pem is a copy of cluster/operator/ca.pem.
# Any other discovery will do, so long as the jobs keep these names. Scraping needs no token.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: inforce-node
    scheme: https
    tls_config: {ca_file: https-ca.pem}
    file_sd_configs: [{files: [nodes.yml]}]

  - job_name: inforce-agent
    scheme: https
    tls_config: {ca_file: https-ca.pem}
    file_sd_configs: [{files: [agents.yml]}]
