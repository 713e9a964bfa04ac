# A founder on a new machine founded again

## How it showed

A cluster had grown from one founding member to three. That node came back on an empty folder with a fresh copy of the identity, founded a
second registry, and told the healthy nodes to stop.

## Cause

It asked only founding members, which meant itself. And any leader's order to stop was obeyed.

## Fix

A founder listens for a second first, and any leader's call or any heartbeat that has seen an entry shows that there is a history. Leaders
call absent nodes every 250 ms. If it is out of reach it still founds, since that looks just like a first start. So an order to stop names
its history, and only a lone member obeys one from another, larger registry.

## Test

`NamesakesTest`: `aFounderThatHearsOfTheRegistryFoundsNoOther` and `aSecondRegistryStopsNobodyButItsFounder`. The reproduction script passed
on the final code. An earlier run, on a machine at a load of over 100, found a node not ready in both its cases, with none stopped; its logs
were not kept.

## Cost

A first start takes up to a second longer.

## Attempt to break it

A tester (a model) ran the script, which passes. A founder could still lead alone if it [lost its list of members](120-lost-list-of-members.md).
