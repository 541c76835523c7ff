# Three nodes on one machine, to try tessera out. See "Containers" in docs/operating/deploy.md.
name: tessera

x-tessera: &tessera
  image: tessera
  pull_policy: never
  secrets: [secret]
  environment:
    TESSERA_SECRET_FILE: /run/secrets/secret
    # Tokens travel over plain HTTP. That suits only ports on loopback, as below.
    TESSERA_INSECURE: "true"
    TESSERA_SEEDS: a:7400,b:7400,c:7400
    TESSERA_URL: http://a:7400,http://b:7400,http://c:7400
    # Each would otherwise take three quarters of the machine's.
    TESSERA_MEMORY: ${TESSERA_MEMORY:-2GiB}
  restart: unless-stopped

services:
  a:
    <<: *tessera
    hostname: a
    volumes: [a:/var/lib/tessera]
    ports: ["127.0.0.1:7400:7400"]
  b:
    <<: *tessera
    hostname: b
    volumes: [b:/var/lib/tessera]
    ports: ["127.0.0.1:7410:7400"]
  c:
    <<: *tessera
    hostname: c
    volumes: [c:/var/lib/tessera]
    ports: ["127.0.0.1:7420:7400"]

secrets:
  secret:
    file: secret

volumes:
  a:
  b:
  c:
